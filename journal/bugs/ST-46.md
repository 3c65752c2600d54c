# ST-46: A bad sector and a peer's refill wait for each other

Status: fixed

**Found by** the independent storage tester (a model). It is a regression of [ST-33](ST-33.md).

**How it showed.** One block of history keys on n0 returned `EIO`, clients deleted some of its keys, and n1 restarted on an empty directory. After 240 s, 6% to 15% of quorum reads still got `UNAVAILABLE`, although n2 had every write.

**Cause.** n0 kept the block until n1 was caught up. n1 needed a listing from n0 for that, and the listing read the block.

**Fix.** The invariant stays: a block is given up only on evidence that other disks hold its writes. `IntactCopyCheck` adds a proof that needs no healthy third replica:

- Each partition of the node has another replica that is caught up, passes a disk probe, and has synced from this node since the last write to the block's segment.
- The node stores nothing that replicas do not sync: no hints, no copy of a transfer, and no writes that await a backfill.
- All other replicas answer. Without them, a copy that drops keys could not count for quorums again.

`BadSectors` records when each segment was last written. The start of the process stands in for earlier writes. Older releases do not know the command `get-sync-lags`, and count as silent.

**Not built.** Ignoring a peer that is catching up would reopen ST-33, where the third replica lacks the writes. The watermark stops while a replica is not caught up.

**What remains.** [ST-48](ST-48.md) has the cases without either proof.

**Tests.** `RunFaultTest.badSectorIsDroppedDespiteRisksOnceAnIntactReplicaHasSyncedItsSegment` and `BadSectorsTest` failed without the new proof. `IntactCopyCheckTest` covers the refill, and a last copy.
`bad_sector_and_refill_wait_for_each_other.py` recovered 156 s after the sector failed (1 run).

**Cost.** No format change. Two replicas of a partition then lack data at once, so it has no read quorum until one has caught up. As in 0.4.0, that can raise `DATA_LOSS` although the third has every write.
