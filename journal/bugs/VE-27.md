# VE-27: A delayed own copy lets a fallback store a refused write

Status: fixed

**Found by** the independent history tester (a model), on real processes. The coordinator was the only running replica. 60 writes got `SIBLINGS`, and the key then had 124. No release has this bug.

**Cause.** After the fix of [VE-16](VE-16.md), only another node's reply to the write released the own copy. A fallback therefore stored the write before the replica could refuse it ([VE-5](VE-5.md)).

**Fix.** If no other replica has the write, or none answers within the hedge delay, the coordinator asks the partition's nodes for their clocks. That releases the copy before a fallback gets one. If none of them answers, any other member can still store it first.

**Tests.** `MemorySnapshotTest.noFallbackStoresAWriteThatTheDelayedOwnCopyRefuses` failed without the fix. `delayed_own_copy_stores_refused_writes.py` passes.
`refused_siblings_appear_with_one_node_down.py` showed 4 of 200 refused writes before this fix, on a host whose disk was being filled, and none after it (one run each).

**Cost.** One more round trip for such a write.
