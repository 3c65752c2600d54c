# A batch as the unit of the write path

This entry continues [cpu-per-write.md](cpu-per-write.md) and [cold-caches.md](cold-caches.md). The targets are 50 µs of server CPU per write at the fleet's rate, 17 µs when saturated,
and a write p99 of 4 ms in the triple fault. **All three are missed.** Batches cut the saturated event loop by about 30% with random values. At the fleet's rate, a whole node
gains under 10% with random values, and nothing that these runs can show with JSON.

## Problem

Each copy of a write had its own admission, operation object, four callbacks, commit waiter and reply, and a timer visited it every 4 ms. The profile was flat, so no local change could help much.

## Design

| Layer | Unit | What the records share |
|---|---|---|
| `DirectBatchOperation` | A client's frame | Admission, deadline, checks of equal times, metrics, reply |
| `PeerWrites` | The peer writes of one pass of the loop, up to 64 | The store call, and one reply for consecutive writes of a coordinator |
| `DataStore.applyBatch` | Either of these | A prefetch for each 16 keys, one commit waiter, one completion |

- `WriteRule` still decides every record, so there is one merge rule. The store's queue of single writes is gone, which every read, scan and sync had to drain.
- A record keeps two small objects, its request and its result. Decoding and building the delta allocate over ten, so columns would save little.
- A batch waits for its slowest index lookup. With the zones below, a new history key needs none.
- Coordinators still run one `WriteOperation` and send one message for each write. Sending took 2.9% of a coordinated node's samples, of which 1.7 are the encoding that a batch would need too.
  A deferred send would also lose the immediate failure, by which a write knows that no copy can exist.

### Zones in the key filter

A growing Bloom filter passes up to 5% of the new keys, and a full node's about 8% (reasoned from its 6 bits per key). Each lookup wakes a thread and runs RocksDB with cold caches, which took about 150 µs.

| Option | Assessment |
|---|---|
| Larger filters | Helps only a node whose filters are below their budget. Not built. |
| The zones of the active runs, tested on the loop | Wrong. A collected run can still be in the durable checkpoint, and a replay trusts `FIRST_DELTA`. |
| **Zones stored with the filter** | Chosen. They follow the checkpoint, as the Bloom filter does. One key from the future makes its partition depend on the Bloom filter until the next rebuild. |

## Results against 0.4.1

Both tables have three alternating runs on an otherwise idle 32-core EPYC guest, whose speed drifted by 25% with its host's load. The new build also has the clients'
[value compression](value-compression.md) and the other work up to its commit, so these are not the gains of batches alone.

`benchmarks/run fleet-cpu --duration-factor 0.3 --warmup-seconds 90 --skip-floor`: 6 nodes, 20,000 skewed JSON writes/s. The healthy phase lasts 12 s after 31 s of load, so the nodes are not warm. All runs kept promises 1, 2, 4 and 5.

| µs per write, or ms | `e45ba09f` | `39988ef6` |
|---|---|---|
| Healthy server CPU | 111, 105, 132 | 101, 131, 120 |
| Its event loops | 61, 60, 81 | 60, 76, 71 |
| Its log threads | 17, 17, 23 | 17, 21, 19 |
| Server CPU in the fault | 192, 175, 232 | 170, 227, 220 |
| Its compilers | 50, 46, 56 | 43, 65, 67 |
| Healthy write p99 | 5.1, 4.4, 5.4 | 4.9, 5.9, 5.5 |
| Write p99 in the fault | 9.6, 9.0, 11.7 | 10.1, 12.0, 10.1 |
| Its p99.9 | 17, 17, 17 | 52, 22, 22 |

The higher p99.9 is undiagnosed.

Four clusters of three 2-core nodes ran at once, with mixed, skewed keys, for 18 s after 48 s of load, without the ahead-of-time cache. The saturated ones had 2,000 writes in flight, no reads and data on tmpfs.
Figures are from `schedstat`, without the compilers. These runs did not read their writes back. The host was busy during the first pair.

| µs per write | `e45ba09f` | `7191255b` | Event loops before | After |
|---|---|---|---|---|
| Fleet's rate, random | 101, 88, 95 | 88, 88, 86 | 73, 64, 69 | 61, 61, 61 |
| Fleet's rate, JSON, coordinated | 115, 99, 111 | 116, 112, 110 | 84, 73, 82 | 77, 77, 78 |
| Saturated, random | 64, 42, 43 | 50, 37, 37 | 37, 27, 28 | 19, 18, 19 |
| Saturated, JSON | 52, 45, 45 | 52, 44, 39 | 31, 26, 26 | 25, 23, 22 |

The saturated rates were 64, 96 and 93 against 97, 121 and 118 thousand writes/s with random values, and 80, 96 and 95 against 83, 100 and 108 with JSON.
The checkpoint thread took 1 to 2 µs more at the fleet's rate with random values, and 1.5 to 6.5 more in the coordinated runs. Staggering makes checkpoints 11% more frequent, and changes which of them fall into so short a window.

## Each change by itself

These ran on 8 cores of a machine with a load of 60 to 170, once each. In a *side-by-side* run, the nodes of one cluster had different builds, and equal builds differed by up to 3%.

| Change | Method | Result, µs per write | Kept |
|---|---|---|---|
| Frames and batches, with the new join and clock | Two profiled runs at the fleet's rate, JSON | 159 and 135 in all; event loops 97 and 79 | Yes |
| Zones in the key filter | Runs before and after | Lookup thread 4.8 and 0.5; 121 and 10 wake-ups/s | Yes |
| A frame counts as one request for the loop's interval | Side by side, 45,000 writes/s | Loop 41.6, beside 43.6 and 43.8; 10% fewer socket writes | Yes |
| A cached key is read without the general loader; direct reads share the batches' timer; new keys skip the maps of write-time buckets and due counts | Side by side, fleet's rate | Loop 88.2, beside 88.3 and 89.0 | No |
| Replies to reads wait for the packet of a frame's reply | Side by side, fleet's rate | Loop 73.8 beside 72.6; 6% fewer socket writes | No |
| The loop and the log thread on one core, to spare the interrupts between cores | Side by side, fleet's rate | Loop 74.3 beside 72.6; log thread equal | No |

Wrong guess: that removing a dozen cache lines per record, or one packet per pass, would show. The profile gave each about 2%, and neither did.

## Where the time goes

Percent of a healthy node's samples at the fleet's rate with JSON, without the compilers. The profiler inflates the kernel's share.

| Part | % | What stands in the way |
|---|---|---|
| Log thread | 22 | Three sleeps and two or three device requests for each commit, at 470 commits/s |
| The loop's sleeps, wake-ups and sockets | 20 | Two wake-ups and about two packets for each pass |
| Decide, log and index a record | 14 | No step has over 1.5% |
| Decompress the client's value | 8 | 2.6 µs per copy. It takes back most of the gain of batches with JSON. |
| Flushes and checkpoints | 8 to 12 | A third is Zstandard. Merges add up to 7 while they run. |
| Reads, with their threads | 9 | |
| The rest of a frame: decoding, delta, votes, reply | 5 | |
| Timers, heartbeats and the rest | 10 | |

The first two rows are about 38 µs, and depend only on the number of commits. They leave 12 µs of the target for work that takes about 55. Only longer intervals lower them, which the p99 forbids.
When saturated, flushes, checkpoints and merges take 12 to 15 µs, so they alone nearly fill the target of 17.

The p99 in the fault is not the collector's: young pauses take 4 to 7 ms every 5 s. During a full repair, background tasks of over 0.7 ms took about 4 ms of the loop per second, and the longest
about 2 ms. The end of a checkpoint takes up to 7 ms, about every 20 s.

## Considered and not built

| Design | Assessment |
|---|---|
| Update trees, buckets, due counts and dirty lists later, in sorted batches | They are 4.5% of the samples, which bounds the gain. The decision cannot be deferred, because `SUPERSEDED` needs it. |
| The loop syncs the log itself | It would save about 10% in wake-ups, but a stalled disk would stop the node's coordinator. |
| Rarer path checks after commits | 2%, but writes to a deleted file would be acknowledged. |
| No zero-filling of segments | About 1 µs, and only until the cleaner returns spares. A growing file needs more device requests per commit. |
| **Keep the client's compressed value in the log, and decompress only for a read or a flush** | The largest remaining step: about 10% of a node, a fifth of a saturated loop, and 60% of the log's bytes. The client would have to supply the value's digest, and a node would acknowledge bytes that it has not checked. |

## Two bugs, and periodic work

- **False `DISK_ERROR`.** A cleaning pass changed from live frames to all frames when its segment left the newest 128, skipped values, and took them for damage. A pass now keeps one snapshot (`ReclamationTest`).
- **Compaction backlog.** The rate followed the files of level 0, which ingested files skip. It now follows the sorted runs (`IndexDatabaseTest`).
- **Staggering.** Replicas get the same writes, so they reached every limit together. Each store now starts checkpoints and collection at its own fraction of the limits, from 80 to 100%, which it derives from its salt.
  A random phase alone would cost no further checkpoints, but two nodes with close phases would collide for ever. Its effect on the p99 was not measured, and expired runs are still collected at the same time.
