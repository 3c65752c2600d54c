# BK-64: After a rollback, two opposite links add metadata without end

Status: fixed

**Found by.** The fixer of [BK-57](BK-57.md) (a model), by reading, and then in a unit test. It was not run on real processes.

**How it showed.** A cluster returned to snapshots of all its disks. Each round trip of a key that was written after the snapshots added one marker and one copy of its value, until the stamp clock had passed that write.

**Cause.** `RollbackRule` moves a state from the cluster's own future to a derived origin, and salted that with the start of the backup. Each page of a link has another start.

**Fix.** The salt is the stamp that contradicts the cluster's clock, which every copy of the state shares.

**Tests.** `RestartedWriterTest.oppositeLinksBecomeIdleAfterRollback` failed before.

**Cost.** Repeating a restore that 0.4.0 has done stores such a value once more. Reads show one copy.
