# ST-28: A restart after a repaired corruption counts as a lost disk

Status: fixed

**Found by** the independent history tester (a model), also on 0.2.0.

**How it showed.** A node repaired one corrupt byte, and the cluster was `HEALTHY`. It restarted within 90 s while another node was down, and 1,000 of 1,000 quorum reads failed.
When the other node returned empty, a false `DATA_LOSS` covered every partition.

**Cause.** Checkpoints carried a loss for 60 s, whether or not it was repaired. Until the next checkpoint, each start also replayed the same damaged log.

**Fix.** Invariant: a store stops reporting a loss once every owned partition is synced and no repair state waits to be saved. It then writes a checkpoint at once.
A stop before that checkpoint is durable still counts as a loss, which is the safe side.

**Tests.** `CorruptionTest.repairedLossIsNotReportedAgain` and the first case of `CatchUpTest.restartRepeatsARepairedCorruptionOnlyUntilItsRecordsAreDurable` failed without the fix. Its other cases guard against an early end.
The script is `restart_repeats_repaired_corruption.py`.

**Cost.** One more checkpoint per repair.
