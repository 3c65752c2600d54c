# VE-64: A delete with a context leaves a value that was preserved after its read

Status: fixed

**In 0.5.0.** Nothing preserves a value any more, so no copy escapes a context: `OrphanSequenceTest.hintedContextOfTheRestart…`. The higher sequence replaces that value instead, as the contract says. See [the merge rule](../merge-rule.md).

**Found by** the independent versions tester (a model). 0.4.0 has it too.

**How it showed.** A client read sequence 1. A fenced node then returned with sequence 100. A delete with the read's context got `OK`, and 50 of 50 keys still showed sequence 1.

**Cause.** `LateMarkers` [writes the value again](../restarted-sequences.md#a-preserved-value) in another branch and with another digest, which the earlier context does not cover.

**Fix.** `ReplacedOriginals` applies the context to the copy wherever the two meet. Only a key with a late marker gets a branch.

| They meet in | Rule |
|---|---|
| A client's write | The replica adds the copy's marker to a context that has the original's. A read that hides the copy leaves both out. |
| A hint, repair or a quorum read | A state with the original's marker, and neither its version nor a higher sequence, removes the copy. |
| Neither, because the late marker arrives first and prunes the original's | The replica moves that marker to the copy's branch. |

The last row is a second form of the bug, from the tester's leads: a replica that had missed the delete preserved the value, and so revived it everywhere.

**A late marker with a shorter period.** A node can pull the original, drop it for the late marker and collect that marker. Its state then equals that of a hint with the context, and removing the copy would lose an acknowledged value.
No node collects a marker before its bound. Until then, repair and reads therefore move the original's marker to the copy's branch, if its state also has a later write.

**What remains** is a hint or repair after that bound.

| Option | Outcome |
|---|---|
| Apply the rule at any time | Built. `stateThatDroppedTheRestartForTheOrphanRemovesNoCopy` lost its value. |
| Keep the late marker as long as the original's | Reasoned. Replicas that had already collected it would differ until a full repair. |
| A fallback adds the copy's marker to every context | Built. It passed the expected failure and 120 seeds, but lost the restart in `contextThatHasSeenOnlyTheOrphanKeepsTheRestart`: a fallback cannot tell which marker is late, and that one's moved marker covers the copy. It also leaves repair open. |
| Apply the rule at any time to hints | Reasoned. A former replica hands off the state that dropped the original as a hint. |
| A marker that says what replaced its value | A new format. Not built. |

By reasoning, two old disks with different late markers for one key defeat both rules: a node can have collected one while the other lasts.

**Tests.** `LateMarkerTest.contextThatPrecedesTheOrphanReplacesTheRestart`, `hintedContextThatPrecedesTheOrphanReplacesTheRestart` and `orphanRevivesNoRestartWhoseDeleteOneReplicaMissed` failed without the fix.
The script is `context_delete_misses_preserved_value.py`. `hintedContextReplacesARestartAfterThePeriodOfTheOrphan` is expected to fail, and `KeyOracle.mustReplace` keeps its excuse.
`hintedContextReplacesARestartThatOutlastsTheOrphan` was first expected to fail for a wrong reason: an isolated node keeps no write with a TTL, so its old disk was empty. It now gets that write directly, and failed without the rule.

**Cost.** One more marker on such a key. No format changes.
