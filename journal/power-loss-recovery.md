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

With the evidence files kept, so that all copies count at once, two runs took 10 s without reads and 19 s with them. That is the cost of seven cold JVMs on these machines.

## Causes

| Cause | Change |
|---|---|
| A restart reset each bucket's sum of additions. One overwrite in flight then made an old bucket differ, and the sync listed it. | The checkpoint keeps the sums, unless the partition has dropped versions. |
| Listing one bucket decoded all the partition's unflushed keys, and looked up 16 s of flushed ones. | A cache entry has a 2-byte time tag, and a range after the last checkpoint reads no index row. |
| The 2 s for writes in flight began after the replay. | They begin before it. |
| A direct write needed two votes. | A replica that is not caught up gives a provisional vote, and two of them make the write `HINTED`. |
| A read without a quorum asks each replica up to 7 times, and each read and sent its value. That cost as much loop time as all writes. | A copy that is not caught up answers a quorum read without reading. |

## Runs

In the first series a convergence check began after 6 s, and stopped the reads. In the second the reads continued, which is harder. Builds with the
same letter differ only by a switch, and alternated.

| Series | Build | p99 under 150 ms from | Keys listed by a node | Other |
|---|---|---|---|---|
| 1 | Before; unevenly loaded zones | 22 s | 330,000 to 390,000 | All copies counted at 34 s |
| 1 | The first three changes | 17 s | 150,000 to 190,000 | All copies counted at 20 s |
| 2 | Before | Over 23 s | | 30% of reads succeeded at 23 s; writes were refused until 20 s |
| 2 | A: snapshots, provisional votes | 20, over 23 s | | |
| 2 | A: provisional votes only | Over 23 s | | |
| 2 | Also small syncs at once | 23 s | | |
| 2 | Also no reads from copies that do not count | 20 s | | |
| 2 | B: all five changes, and the peers' recovered state | 23, 20 s | | |
| 2 | B: all five changes | 20, 22 s | | 97 to 100% of reads succeeded at 23 s; 99% of writes were accepted from 9 s |

**The 10 s target is missed: recovery takes 20 to 22 s.** Most writes are accepted from 8 or 9 s. A cluster whose copies all count at once is
only a few seconds faster, so the rest is the JVM's warm-up on two cores. The gains of the last two changes were not measured apart.

These runs of the final design had the convergence check:

| Fault | Promise 3 | p99 under 150 ms from |
|---|---|---|
| One machine shares its cores with a busy loop, and has no ahead-of-time cache. | Confirmed 33.6 s after the check began, at 6 s | 17 s |
| At 20,000 writes/s, one node stays down and is removed by force at 11 s. All acknowledged writes were read back. | Confirmed 33.4 s after the removal | 30 s |
| The same on the release candidate | Confirmed 36.5 s after the removal | 33 s |
| A real power loss, which drops unsynced data. All acknowledged writes were read back. | No copy was behind when the check began, at 49 s | 22 s |

On 12 machines, the promise check's three power losses took 22 to 37 s with the Java client, and 27 to 40 s with RESP.

## Wrong guesses

- **The compiler's priority.** With the optimizing compiler alone at nice 15, recovery took the same 22 to 26 s. It runs on the other core, and the limit is the cold event loop.
- **No optimizing compiler.** The loop was then 86% busy at the same rates, and a third of the copies did not count after 30 s.
- **That the first syncs list too much because they run late.** Three designs limited them, and none shortened the recovery, so all were removed (`bb06ebd0`).
  The nodes start up to 3 s apart, and the late ones really lack 5,000 to 20,000 keys. The exchange lists those seconds anyway, and a sync that covers less no longer satisfies it.

  | Design | Commit |
  |---|---|
  | Describe all sources 2 s after the start, and sync to that snapshot. Look up only the overwritten keys that left a differing bucket. | `4afd26b0` |
  | Also serve first syncs before the exchange, and start those of up to 1,024 keys at once. | `86be5ebb` |
  | Each source keeps a description of what it recovered, which is all that a peer with an earlier start needs. | `937a2606` |

## Not built

- A proof that a rebooted disk is intact would remove the syncs. None exists ([disk-evidence.md](disk-evidence.md)).
- Refusing writes until the syncs have finished would leave equal trees, which compared in 2 s on an idle cluster. Writes must not wait for repair.
