# Recovery from a power loss on all nodes

## Problem

After a power loss on all nodes under load, the write p99 stayed above 150 ms for 41 to 44 s on 12 machines. The target is 10 s from the process start.
The replicas differ only by the writes that were in flight, so the repair itself is tiny.

## Method

Seven 2-core virtual machines and one 4-core generator, linked by tunnels, with 10 to 25% of a core stolen while busy. The load is 23,333 mixed writes
and 2,333 reads a second for 35 s. All servers are then killed, their evidence files and page caches dropped, and they restart 3 s later with the
ahead-of-time cache. The time is the first second from which the p99 stays under 150 ms. Each figure is one run, and the noise is several seconds.

## Timeline before the changes

| Seconds | What happens |
|---|---|
| 0 to 5 | The JVM starts, and replays up to 30 s of log. The replay takes 2 s of CPU time. |
| 5 to 7 | Syncs that begin now do not count, and are repeated. |
| 7 to 34 | Each node lists 330,000 to 390,000 keys, which is all that it holds, to repair 4,000 to 19,000. |
| 5 to 28 | The optimizing compiler takes 0.6 of a core, 18 s in all. The event loop runs 55% of the time and waits for a core for 38%. |
| 5 to 34 | No copy counts. Every write goes through a coordinator, and hedges and retries raise the replica writes from 10,000 to 17,000 a second. |

With the evidence files kept, so that all copies count at once, two runs took 10 and 19 s. That is the cost of seven cold JVMs on these machines.

## Causes

| Cause | Change |
|---|---|
| A restart reset each bucket's sum of additions. One overwrite in flight then made an old bucket differ, and the sync listed it. | The checkpoint keeps the sums, unless the partition has dropped versions. |
| Listing one bucket decoded all the partition's unflushed keys, and looked up 16 s of flushed ones. | A cache entry has a 2-byte time tag, and a range after the last checkpoint reads no index row. |
| The 2 s for writes in flight began after the replay. | They begin before it. |
| A sync covered everything up to its turn. Cold nodes miss some live writes, so the later the turn, the more buckets differed. | All sources are described 2 s after the start, and each sync covers only that snapshot. Of the keys overwritten since, it looks up only those that left a differing bucket. |
| The 220 syncs of a node ran 24 at a time, and each took about ten round trips through lagging loops. | A sync of up to 1,024 keys starts at once. First syncs also go before the exchange's pulls. |
| A direct write needed two votes. | A replica that is not caught up gives a provisional vote, and two of them make the write `HINTED`. |
| A read without a quorum asks each replica up to 7 times, and each read and sent its value. That cost as much loop time as all writes. | A copy that is not caught up answers a quorum read without reading. |

## Runs

RUNS

## Wrong guesses

- **The compiler's priority.** With the optimizing compiler alone at nice 15, recovery took the same 22 to 26 s. It runs on the other core, and the limit is the cold event loop.
- **No optimizing compiler.** The loop was then 86% busy at the same rates, and a third of the copies did not count after 30 s.
- **The snapshot alone made recovery slower.** A finished sync no longer satisfied the exchange's pulls, which then took the slots of the partitions that still waited.

## Not built

- A proof that a rebooted disk is intact would remove the syncs. None exists ([disk-evidence.md](disk-evidence.md)).
- Refusing writes until the syncs have finished would leave equal trees, which compared in 2 s on an idle cluster. Writes must not wait for repair.
