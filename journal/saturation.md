# What limits the peak

The targets are 20 µs of server CPU per overwrite, 35 µs per new key, and 12 times Cassandra's rate, which is about 270,000 writes/s on
6 nodes. This entry continues [write-path-speed.md](write-path-speed.md), and [cpu-per-write.md](cpu-per-write.md) continues it.

Unless stated otherwise, three 2-core nodes and their generator share one 8-core VM, with 500,000 vehicles, 1,536 writes in flight and no
ahead-of-time cache. These VMs are very noisy: one build took 21.7 and 39.5 µs per overwrite on the same VM within 15 minutes.

## Did markers, bounds and the stamp clock add cost?

The second figure is the first build with all of them and with direct writes. Each row is one pair of runs on one VM.

| Workload | Thousand writes/s: release; new | Server µs per write: release; new |
|---|---|---|
| Overwrites | 79; 82 | 41.2; 51.9 |
| Overwrites | 95; 107 | 32.8; 39.5 |
| New keys | 71; 86 | 55.0; 53.0 |
| New keys | 75; 100 | 53.2; 45.1 |

Wrong guess: that the larger key state would show. The store's share of a node's CPU was 30% in both profiles. What had grown:

- A direct write is acknowledged by the two faster replicas, so a saturating client outruns the third. That node got 30% of its
  copies forwarded by peers, and repair took 5% of its CPU with overwrites and 10% with new keys.
- Each replica now parses RESP, hashes the value and reads its clocks, which one coordinator did before. Clock reads rose from 0.7% to 2.1%.
- Tagged keys are ordered by their tag, so a checkpoint adds them to the key filter in random order.

## Changes

Shares are of one node's CPU samples, from one profile each. The profile after the changes had 64 partitions and the one before had 128,
which flatters the time buckets' row.

| Change | Before | After |
|---|---|---|
| A peer's input buffer is compacted after each read. It had outgrown Netty's pool and took fresh memory. | 3.6% | Under 0.5% |
| `ArrayBuffer` and one-element lookups: encoding a state for the cache | 2.8% | About 1.5% |
| The same: decoding in a checkpoint | 2.0% | 1.4% |
| The same: encoding for the log | 2.7% | 3.0% |
| The same: decoding from the cache | 2.2% | 2.2% |
| Dead frames are marked in batches of 32 | 1.8% | About 0.9% |
| Time buckets in one array: removing a term | 1.8% | About 1.1% |
| Key filter probes through a `ByteBuffer`, new keys | 2.5% or more | About 2% |
| Key filter additions in one loop; a third cache line prefetched for each entry | | Not isolated |
| No prewriting of log segments while commits are large: share of the disk's bytes, with the reserve file's | 13%; 8% | 3%; 2% |

**End to end, the CPU changes are within the noise.** Five alternating pairs took 44.9 and 42.3, 38.7 and 40.4, 35.7 and 25.2, 21.7 and 18.9,
and 26.1 and 27.8 µs per overwrite, before and after. Dropping the prewriting changed no rate on these VMs, whose disks were not the limit.

Wrong guess: that the codec's samples were its instructions. Encoding for the log follows the copy of the value to a cold page, and decoding
follows a lookup, so both probably wait for memory. The rest of the profile has the same form. Completing a write takes 5%, although it only follows
four references, because its objects left the cache during the sync.

## Roofline

| Resource | Need per write, all copies | Limit on 6 nodes of 2 cores |
|---|---|---|
| One disk for all nodes | 3.7 KB in the log, and 0.2 to 0.5 KB in the index | 125,000 writes/s at 500 MB/s, and 300,000 at 1,200 MB/s |
| Event loops | About 23 µs | 260,000 writes/s |
| All 12 cores | About 36 µs | 330,000 writes/s |
| The client's 4 cores | About 10 µs | 400,000 writes/s |

On the 32-core machine of the comparison, the virtual disk alternated between about 500 and 1,200 MB/s, for 10 s or more at a time. In a slow period the
cluster took 100,000 to 140,000 writes/s at any concurrency, with its loops half idle. In a fast one it took 200,000 to 280,000, with its loops 83% busy.
So that disk decides a 15 s trial. A single generator thread also needs 3.7 µs per write, so the comparison now uses two.

## Not tried

| Option | Bound on the gain | Reason |
|---|---|---|
| The store on a second thread | Up to 27%, where the two cores are full | Votes and stamp floors rely on a write being checked and queued in one task, and each write would cross cores twice. |
| Sockets and RESP parsing on a second thread | 14% of the loop | It saves no CPU, and the value would cross cores. |
| Checksums and hashes on the log thread | 3% of the loop | Too small. |
| One clock reading for a batch of direct writes | 2% of the loop | It complicates the detection of a suspended host. |
