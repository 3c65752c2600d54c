# VE-26: A delayed own copy is overtaken by the next write

Status: fixed

**Found by** the independent history tester (a model), on real processes. With one node down, 500 of 500 puts with a TTL got `UNAVAILABLE` when a delete followed each in the pipeline. No release has this bug.

**Cause.** The fix of [VE-16](VE-16.md) delayed the coordinator's copy of the put, but not that of the delete, which then refused it.

**Fix.** The copies wait in one queue, which any copy joins while it is not empty. A round trip releases a prefix of it.

**Tests.** `MemorySnapshotTest.delayedOwnCopyIsNotOvertakenByTheNextWrite` failed without the fix. `delayed_own_copy_fails_ordered_writes.py` passes.

**Cost.** Under a mixed load, the other writes' own copies wait for a round trip too.
