# ST-47: Two nodes with one bad sector each never repair them

Status: fixed

**Found by** the independent storage tester (a model). It is a regression of [ST-33](ST-33.md).

**How it showed.** One block on n0 and another on n1 returned `EIO`, and n2 was intact. Both nodes still had `DISK_ERROR` after 300 s.

**Cause.** Each node kept its block while the other's disk had a recent read error, and each renewed that error every second.

**Fix.** The proof of [ST-46](ST-46.md) needs only one intact replica. A failing disk is never part of it, so two nodes cannot drop the only two copies together.
A node also waits for failing replicas with a lower name. Otherwise both would drop keys at once, leave their partitions without a read quorum, and raise `DATA_LOSS`.

**What remains.** See [ST-48](ST-48.md).

**Tests.** Those of ST-46. `IntactCopyCheckTest.onlyTheFirstOfTwoFailingNodesHasProof` and `failingDiskIsNoProof` failed without the two rules above.
`two_bad_sectors_are_never_repaired.py` was healthy after 185 s, and after 188 s with `--keys` (1 run each).

**Cost.** The second node starts its repair at least 30 s after the first, whose read error must expire.
