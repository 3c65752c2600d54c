# BK-63: A standby drops a continued restart when its predecessor is collected

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The fixer of [BK-57](BK-57.md) (a model), by reading, and then in a unit test.

**How it showed.** A primary lost sequence 100, and the writer restarted at 1 with a TTL. The standby had both. After a failover it acknowledged sequence 2, and dropped that value one TTL and grace period after sequence 1.

**Cause.** Only the marker of sequence 1 showed that sequence 2 continues a restart. Once it was collected, sequence 100 replaced 2.

**Fix.** `StateCollector` keeps that marker for as long as both the continuing version and the higher marker last.

**Tried.** Keeping all the writer's entries, as for a hidden version, failed the check of `writerContinuesAfterASecondFailback` that markers do not accumulate.

**Tests.** Both cases of `RestartedWriterTest.continuedRestartOutlivesTheMarkerOfItsPredecessor` and `standby_drops_restart_after_rollback.py --failover` failed before, and pass.

**Cost.** Such a key keeps one more marker. A member of 0.4.0 still collects it.

## A race with the collection

The same fixer (a model) suspected it, and a unit test confirmed it. Replicas whose watermarks lagged accepted sequence 2 after the marker's bound. One that had collected the marker then got that write as a hint, and freed it for all.

**Fix.** A write continues a restart only if the marker lasts until the write's horizon, so every replica has the write before it collects the marker.

**Tests.** `RestartedWriterTest.restartDoesNotContinueAfterAnotherReplicaMayHaveCollectedItsMarker` failed before. It was not run on real processes.

**Cost.** Such a write gets `SUPERSEDED` earlier by the lag of the watermarks.
