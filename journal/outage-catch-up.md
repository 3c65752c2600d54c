# Catch-up after a 2-minute outage

## Method

Two sets, A and B, of seven 2-core virtual machines with one 4-core generator each. The machines are noisy: their traffic goes through
tunnels, and 9 to 24% of a core was stolen from the returning node. The load is 23,333 new keys of 1 KB per second. One node is killed for 120 s and its evidence
file deleted, so it lacks 1.2 million keys. It restarts with the ahead-of-time cache. Times count from the start of its process, and counters were
read every 4 s. Each row is one run, in the order of the runs.

The first release's check reads the values of 1 vehicle in 16. The later check confirms all 9.3 million copies.

| Build | Set | Keys at 20 s | Repair finished by | Promise 3 | Write p99 ms |
|---|---|---|---|---|---|
| Before these changes; compilers at nice 7 | A | 69,000 | Over 68 s | **Failed** | 31 |
| Hints deferred; nice 7; profiled | B | 154,000 | 68 s | **Failed** | 36 |
| First release | A | 326,000 | 52 s | 52.2 s | 87 |
| Also watermark syncs refused; profiled; **no cache**, by mistake | B | 80,000 | Over 68 s | **Failed** | 47 |
| All changes except that of the check; compilation log on | A | 203,000 | 60 s | No verdict | |
| All changes | B | 253,000 | 56 s | No verdict | |
| All changes | A | 136,000 | 64 s | **Failed** | 30 |
| First release | B | 252,000 | 64 s | **Failed** | 69 |
| All changes | A | 177,000 | 64 s | **Failed** | 59 |
| All changes | B | 234,000 | 56 s | 54.8 s | 24 |

Repair has finished when all partitions are synced, or in the first release when no more keys arrive. The p99 covers 60 s, and 93 s in the last row. The two
runs without a verdict were stopped before the check had ended. Two earlier runs are left out, because `weir train` was still running on the returning node.

**This backlog is at the limit of promise 3 on these machines, in both releases, and the 20 s target is missed.** The slowest run with all changes had
1 million keys after 52 s. A 5-minute outage was not run.

## Changes

They were measured together, so no gain is known by itself. The shares come from one profile of the first 30 s.

- **Peers listed the returning node's backlog for the watermark**, at up to 39,000 keys/s, and then discarded the result because that source was not caught up.
  It took about 15% of the node's CPU time outside the compilers. A copy now refuses those syncs until it has synced.
- **The convergence check read every missing key before repair had reached it**, which took an eighth of the event loop. After a batch that confirms nothing, it now tests
  32 keys of that partition until one arrives. It still confirms every write.
- **Hints that another owner has confirmed wait** until the node has pulled all its partitions. Other hints wait only for their own
  partition, because after a restart of all nodes they may be the only copies. On the two holders whose counters I read, the hints were gone after 64 to 72 s.
- **The recovery rate did not hold after a restart with an intact disk**, whose copies count at once. It now holds during the first syncs. Only a simulator test covers this case.
- **`ThreadPriorityPolicy=1` runs the compilers at nice -4 under root** unless their priority is given. The launcher now sets 0.
- A source's three windows could hold 12 MiB. They now have 4, 3 and 1 MiB.

## What remained after those changes

The returning node is limited by its CPU. It listens after about 5 s. Until 27 s its compilers take 0.5 to 0.7 of a core, its loop gets half a core, and almost nothing is idle.
It then repairs 26,000 to 43,000 keys/s. The first release is still faster in the first 20 s. The node lists about 1.3 keys for each one that it fetches.

The rate limit and the slow-disk rule were wrong guesses: the limit was at least 100 MB/s in the samples, and the node used about half of that at most.

## The bulk path, and no client writes meanwhile

### Roofline

A profile of the returning node gave this budget for 1.2 million keys. Of its two cores, 1.8 are usable.

| Cost | Before | After |
|---|---|---|
| Until the ports open; 2.5 core-seconds are page faults of the heap on these machines | 5 s | 5 s |
| Compilers | 24 core-seconds | 16 to 20 |
| A pulled key: tunnel | 10 to 12 µs | 8 |
| A pulled key: event loop and store threads | 21 µs | 12 |
| 10,000 client writes a second | 0.7 cores, which is 70 µs each | 0.2 cores, as pulled keys |
| Time that follows from these | 63 s | 31 s |

Without any compilation, the same node would need 20 s. The 20 s target therefore needs precompiled code, or a network that takes less CPU time.

### Changes

- **A node that is far behind stays cooled down.** A client write costs it over twice as much as the same key in a page, and the compilers can leave that path for
  later. The node says so in its heartbeat while it lacks 100,000 keys, all its peers are usable and no pull has failed. My first version counted it towards
  the cap on cooled peers, so in a cluster of three a slow peer could not be cooled, and the node never rejoined.
- **A filling node has no rate limit** under the same condition on its peers ([background-slices.md](background-slices.md#recovery-at-the-disks-speed)).
- Pages are stored as a whole, and values of absent keys need no lookup ([bulk-fill.md](bulk-fill.md)).

### Runs

Each row is one run on one set of seven machines. *Fast* outages lasted half as long at twice the write rate. The first two rows had uneven zones, so that the node
took only 7,800 writes/s. The times are those of the check: a copy last seen behind, and all copies confirmed.

| Build | Outage | Keys lacking | Keys at 21 s | Converged after | Takes client writes from |
|---|---|---|---|---|---|
| Before; profiled | 2 minutes, fast | 970,000 | 168,000 | 53.3 to 54.0 s | |
| Cooled down; profiled | 2 minutes, fast | 970,000 | 329,000 | 44.1 to 44.8 s | 44 s |
| Also whole pages; profiled | 2 minutes, fast | 1,230,000 | 637,000 | 34.1 to 35.9 s | 33 s |
| Also syncs to a snapshot, since [removed](power-loss-recovery.md#wrong-guesses) | 2 minutes | 1,236,000 | 449,000 | 36.0 to 40.0 s | 47 s |
| Without the snapshot | 2 minutes | 1,237,000 | 535,000 | 38.1 to 39.0 s | 38 s |
| Cooled down, whole pages | 5 minutes, fast | 3,020,000 | 460,000 | **Failed**; 839,000 left at 66 s | |
| Also syncs to a snapshot; no check | 5 minutes, fast | 3,013,000 | 478,000 | **Over 60 s**; 3 million fetched at 65 s | |
| Without the snapshot | 5 minutes, fast | 2,991,000 | 714,000 | **Failed**; 53,000 left at 66 s | 65 s |

The release candidate then alternated with the build from before these changes, in 2-minute outages without a profiler. The p99 covers the whole phase after the restart.

| Run, in order | Converged after | Write p99 ms |
|---|---|---|
| Candidate | 37.3 to 37.9 s | 23 |
| Before | 36.2 to 37.1 s | 27 |
| Candidate | 32.9 to 34.1 s | 29 |
| Before | 51.6 to 52.1 s | 38 |
| Candidate | 42.6 to 43.2 s | 24 |

**The earlier build was as fast in one run.** It took all client writes from 9 s on in that run, and pulled 50,000 keys a second beside them. In its slow runs its
share of the writes kept falling to 0, probably because it was cooled down. The ranges overlap, at 34 to 43 s against 37 to 52 s, so the single runs above do not establish each change's own gain.

After a 406 s outage at 6,000 mixed writes/s, which the first release had failed, all copies were confirmed after 27.2 s, and after 26.4 s on the candidate.

**Promise 3 holds after 2 minutes, but the targets of 20 s, and of 60 s after 5 minutes, are missed.** A warm node pulls 60,000 to 85,000 keys a second, and a cold one half of that
for its first 15 s. It had fetched 2.5 to 3.3 million keys after 60 s, part of which were written after its return.

### What remains

- A source spends about 37 µs on each direct read, because one partition's values lie 100 KB apart in its log. In the first two 5-minute runs that raised the write p99 of most seconds to 40 to 100 ms, and in the last to 25 to 40.
  Reading the log once for all partitions would cost a tenth of that, and needs pulls that advance together in time.
- The check looks up 3.3 million keys on each node after 5 minutes. That took half a core of each source, on the threads that also list keys for repair.
- Deleting the spare hints afterwards raises the p99 to 30 to 40 ms for 10 s. It has the priority of recovery, although the hints are redundant by then.
