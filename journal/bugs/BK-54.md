# BK-54: In a standby with slow clocks, an old backup revives replaced values

Status: fixed

**Found by.** The independent operator-tools tester (a model), on real processes.

**How it showed.** The standby's clocks were an hour slow, and links ran in both directions. The restore of an old backup brought back 200 of 200 replaced values.

**Cause.** The standby limited the date of the primary's floor to its own wall time, unless a version was later. An echo holds only the standby's version, so it lowered the date. `RollbackRule` then took the old value for a write after a rollback of all disks.
The same limit made a slow standby miss a real rollback, and drop the primary's later values. A test showed that.

**Fix.** Invariant: the target's clock never dates a floor before the source's write that raised it. Without such a write in the state, the date is at least the backup's start. `RollbackRule` compares it with that start, not with the target's clock.

**Rejected by reasoning.** The start alone would do for links and new backups. But 0.3.0 and 0.4.0 took it from the command's host, whose fast clock would then hide a rollback. A merge that keeps the later date would differ from 0.4.0's, and every backup would rewrite the key.

**What remains.** A date that 0.4.0 has lowered stays until the floor rises.

**Tests.** Both cases of `RestoreRuleTest.oldBackupRevivesNoValueInStandbyWithSlowClocks` and one of `writeAfterRollbackOfThePrimaryReachesTheStandby` failed before. `restore_revives_values_in_slow_standby.py` passes (one run).

**Cost.** None in speed or formats.
