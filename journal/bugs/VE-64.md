# VE-64: A delete with a context leaves a value that was preserved after its read

Status: partly fixed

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

**What remains.** The last two rules need a late marker that outlasts the original's. Otherwise an old disk can pull the original, drop it for the late marker and collect that marker.
Its state then equals that of a hint with the context, and removing the copy would lose an acknowledged value. This was reasoned, not run. A fix needs a marker that says what replaced its value, which is a new format.

**Tests.** `LateMarkerTest.contextThatPrecedesTheOrphanReplacesTheRestart`, `hintedContextThatPrecedesTheOrphanReplacesTheRestart` and `orphanRevivesNoRestartWhoseDeleteOneReplicaMissed` failed without the fix.
The script is `context_delete_misses_preserved_value.py`. `hintedContextReplacesARestartThatOutlastsTheOrphan` is expected to fail, and `KeyOracle.mustReplace` keeps its excuse for that case.

**Cost.** One more marker on such a key. No format changes.
