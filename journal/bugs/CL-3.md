# CL-3: A replaced process counts as the second copy of a direct write

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With two stalled disks and one destroyed, up to 138 of 600 `HINTED` writes were lost.

**Cause.** A replica approved the fallback by the hash of its name, which the replaced process shared with its successor.

**Fix.** The hash covers the advertised address too, and a replica computes it from its view's record. The same hash decides whether the primary must forward a copy. Clients treat it as opaque, so the released client is fixed as well.

**Tests.** `DirectRequestTest.replacedFallbackThatHasNotLearnedOfItsSuccessorIsNoCopy` failed before the fix. `replaced_node_acknowledges_direct_writes.py` passes.

**Cost.** During the rolling upgrade, nodes of different releases do not recognize each other's hashes. The primary of a direct write then forwards a duplicate, and a write that needs such a fallback goes to a coordinator.
