# BK-75: A rollback by the length of an earlier clock step loses a restart

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The independent tester of the backup fixes (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** The wall clocks were set back by 30 s, and sequence 100 was backed up. All disks returned to snapshots that were 30 s old, and the writer restarted with sequence 1.
Another cluster restored both backups in order, and 100 of 100 keys lacked the restart.

**Cause.** The first fix of [BK-57](BK-57.md) kept such a restart. The second made an exception for a write with the stamp offset from before the step, and this rollback returns to that offset.

**Fix.** The second fix is undone. A limit on the write's wall time was rejected by reasoning: a rollback that follows the step by less than its length still matches.

**Tests.** `RestartedWriterTest.restartAfterBackwardStepAndRollbackReachesTheStandby` failed before. The script is `rollback_by_step_length_drops_restart.py`.

**Cost.** The known issues of BK-57 are as wide as before the second fix.
