# ST-43: A replay merges a removed hint with a later one

Status: not a bug

**Found by** reasoning during the [simulation](../simulation.md) work. The removal of a delivered hint is not logged, so a replay could have put it back over a later hint with a lower sequence.

**Result.** It did not reproduce. A write carries its horizon, and a marker covers only writes whose horizon has not passed its bound. The replay therefore reaches the merge of both hints, as the owners do.
Logging removals was not built: it would change the format and no answer.

**Test.** `ReplayTest.removedHintReplacesNoLaterHintOfRestartedSequence` passes on the unchanged store, with the old hint in the log and in a checkpoint.
On real processes, `replay_of_removed_hint_keeps_restart.py` kills both fallbacks of the later hint, with checkpoints an hour apart. All 50 keys kept the restarted sequence on every replica (1 run).
