# ME-28: A moved partition forgets its data loss

Status: fixed

**Found by.** The independent tester of the backup fixes (a model), as a part of [BK-13](BK-13.md).

**How it showed.** Three erased nodes were removed before the restore. `DATA_LOSS` vanished unacknowledged, the new replicas advanced the watermark, and the restore dropped 10 of 10 values.

**Cause.** Only the nodes that found a loss recorded it, and `acknowledge-loss` deleted the record. So a later loss of those disks cleared it too, and an old directory brought an acknowledged one back.

**Fix.** Invariant: a catch-up or a transfer finishes only after the node has durably merged the partition's loss records of every source. A node also sends each change to the other replicas.
An acknowledgement marks a record, and nothing deletes one. Each has the period of the lost writes, for a restore.

**Tried.** Keeping the records in the ring was rejected by reasoning: a metadata leader of 0.2.0 drops unknown fields, and the same loss can cost the metadata quorum.
The first version compared all records with those of the replicas every second, for ever. It now sends only changes.
That let a former replica's old directory report an acknowledged loss again, which the independent tester of these fixes (a model) showed. A starting node therefore sends its unacknowledged records.

**Tests.** Four cases of `LossRecordTest` failed before their fixes; the fifth guards against an acknowledgement that covers a later loss. `moved_partition_forgets_data_loss.py` passes.
On real processes, a loss that 0.2.0 had found stayed reported through a rolling upgrade, an addition in the mixed cluster and the removal of both finders.

**Cost.** One more round trip for each sync of a catch-up or transfer, in a new message of protocol version 5. A new blob keeps about 200 bytes for each partition that lost two copies.
A node of 0.2.0 neither sends nor takes records, so one that leaves before its upgrade still takes its own along. Its records have no period.
Two erased nodes of three, with 4,096 partitions on a busy host, recovered in 51 to 56 s, against 24 to 27 s on 0.2.0. 30 stack samples showed mostly other work, which was misleading.

The simulator isolated two causes. The counts of sync messages are equal in all three builds.

| Build | Simulated time | CPU time, 2 runs |
|---|---|---|
| 0.2.0 | 3.2 s | 5.6 and 5.6 s |
| With loss records | 6.2 s | 19.2 s, and 23.3 s under the profiler |
| With a rate limit for each blob | 6.2 s | 8.1 and 8.7 s |

The 3 s are the wait of [ME-13](ME-13.md). Half of the profile was the encoding of blobs, which were rewritten without a pause while any partition changed.
`BlobWriter` now waits 1 ms for each KiB of its last write. `BlobWriterTest` counted 955 writes before, and allows 11. A change of a large blob becomes durable up to that much later.

On real processes, in three alternating runs on a busy host, the recovery took 26, 30 and 29 s on 0.2.0, then 72, 67 and 64 s without the limit, and 26, 35 and 40 s with it.
Under about twice that host load, neither 0.2.0 nor the build without the limit finished in 150 s.
