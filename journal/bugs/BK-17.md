# BK-17: A standby drops the last writes of a degraded primary

Status: fixed

**Found by.** the independent follow-up reviewer (a model). The fixes of [BK-6](BK-6.md) and [BK-7](BK-7.md) caused it; no release has it.

**How it showed.** After a restore and two context writes through one node, a later restore exited with 0, and 100 of 100 keys lacked an acknowledged value. In a variant, a failback kept 100 of 100 deleted values.

**Cause.** An origin dot counted as a range, so one coordinator sufficed for a floor. A floor covers the other cluster's concurrent writes ([BK-13](BK-13.md)).

**Fix.** A value without a writer has no origin dot any more: the import entry names its source, and causes no floor.

**Tests.** `RestoredStateTest.originDotsCauseNoFloorInAContext` failed without the fix. Its first form passed without it, because it used one source cluster. The three scripts are in `cases/BK.txt`.

**Cost.** See BK-13.

**Three nodes.** A fixer suspected by reading that the failback still kept deleted values if the standby had a real floor. `second_restore_makes_failback_keep_deleted_values.py --three-nodes` confirmed it, for 100 of 100 keys.
The second restore had left the floored value out of the import entry, which now lists it. That case and `RestoredStateTest.failbackRemovesValueThatAFloorHidFromTheSecondRestore` failed before, and pass.
