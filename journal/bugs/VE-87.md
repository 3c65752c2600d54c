# VE-87: A holder that lost its disk before the upgrade vouched for the lost writes

Status: fixed

**Found by** an independent tester (a model), by reading the fix of [VE-77](VE-77.md). A simulator test confirmed it. It was not run on real processes.

**How it showed.** Two fallbacks acknowledged a delete, and one lost its disk. It restarted without the blob of `IntactPeriod`, as after an upgrade from 0.4.0. A retry of the deleted value then stayed.

**Cause.** Without the blob, the intact period started at 0. The holder's answer then proved that the delete had never been acknowledged.

**Fix.** Without the blob, the period starts at the last loss that `RecoveredPositions` lists, which 0.4.0 saves too. That record has a wall time, so a later outage dates it too early, and can keep the extra value.
Starting the period at the upgrade was rejected by reasoning: an unacknowledged marker from between the loss and the upgrade would remove a restart.
0.4.0 records no time for a corrupt block, and while a member runs it, no loss is known at all ([VE-77](VE-77.md)).

**Tests.** `EndedSequenceTest.hintedDeleteRemovesTheRetryAfterALossOfOneOfItsDisksBeforeTheUpgrade` failed without the fix. `restartSurvivesAnUnacknowledgedHintBetweenALossAndTheUpgrade` checks the other direction.

**Cost.** None. No format changes.
