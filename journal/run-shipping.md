# Shipping runs

## Problem

Refill, rebalance and catch-up moved history key by key, and the receiver compressed it again. That allows about 80,000 keys/s on 2 cores ([outage-regression.md](outage-regression.md)).

## Design

- Shipping precedes a pass of a sync if at least 512 keys are missing and the feature gate is open. The receiver takes each run in whose period it lacks over a quarter of the versions.
  It then compares the trees again, and the listing skips those runs. Otherwise one overwritten key in a bucket would list all of its history again.
- A page has up to 1 MiB: plain entries, and the value blocks as the source stores them. It becomes one run. Pages of one expiry window share two open segments, and up to 16 share their syncs.
- A merged run interleaves up to 64 sources of values, so pages cut by key would repeat blocks. A page takes whole blocks, and its cursor lists the entries that it took ahead.
- **Only keys that memory proves absent are imported**, which is the rule of a `FIRST_DELTA`. An import therefore needs no lookup, and no checkpoint before it. Other keys take the existing merge.
- One task adds the run, its tree terms, its change log entries and one log record. A checkpoint alone would not do: a duplicate write could be acknowledged on a state that a crash removes.

| Hazard | Rule |
|---|---|
| A key is written or imported while its page is being synced | The committing task checks again, and marks the entry dead. |
| An import overtakes a lookup | The lookup is repeated. A key with a logged, unmerged write is not imported. |
| Only the checkpoint thread changes key filters | Each generation has a set of its imported hashes. Imports wait for a checkpoint when it is full. |
| A value needs a flag, or is due for collection | It moves alone. |
| A restarted source reuses run ids | Its new generation voids the sync. |
| A run is merged, a block is freed or corrupt, an import fails, or the disk is low | Those keys move alone. |
| A block states a false size | The receiver bounds it before it stores the block, and every decompression does again. The page has a CRC32C from reader to writer thread. |
| A replay finds a logged run damaged | It drops the run and reports a loss. |

## Measurements

Four nodes of 2 cores on one machine, 3 million JSON reports per node, and 10,000 replica writes/s per node. Times count from the start of the process until all its copies count.
**Each is one run, and they did not alternate.** Other work kept the machine's load at 10 to 190, and shared the disk.

| Build | 5-minute outage, from saved directories, profiled | Highest keys/s over 4 or 5 s |
|---|---|---|
| `afd9cc06` | About 85 s, by its key count | 82,000 |
| Recovery does not yield to merges | About 62 s | 89,000 |
| Also shipping, and one scan of hints | 32 s | 172,000 |

The last row's sources were still scanning their hints after their own restart, like those of the first.

One more outage ran in a live cluster, with the convergence check. The copies counted after 39 s, and the check last saw one behind at 38.8 s. It confirmed all 12.3 million copies and verified 769,000 values.
The write p99 was 16 ms. The check's own lookups are most of the 0.2 to 0.9 cores that the receiver's lookup threads took.

An emptied node got 3 million keys in 27 s, with no check and a write p99 of 13 ms. Its rate rose from 110,000 keys/s to 180,000 once the compilers had slowed.
Without shipping, 3.2 million took 46 s from the saved directories.

With random values, 1 million keys took 17 s, at up to 100,000 keys/s and a write p99 of 8.5 ms. The compilers were busy throughout.

### Roofline

| Receiver, in µs per key | Single keys | Blocks |
|---|---|---|
| Event loop | 5.5 | 1.6: decoding 0.2, two checks for absence 0.5, tree and hash set 0.3 |
| Flush, value segments and change log | 5.3 | 1.5: key blocks 0.7, writes and syncs 0.3, change log 0.3 |
| Later merges | 4 to 6 | Not measured; keys only, unless the source had not merged the values |
| Admitted bytes | 1,150 | 290 |

At about 3 µs per key, the 1.5 cores that clients leave would allow 500,000 keys/s before merges. **The targets are missed.** The process needs 3 to 4 s to start, and its compilers take 0.7 to 1.0 cores for the next 15 s.
After that about 0.3 cores are idle, because a source serves two partitions at a time, and each also waits for the listing of its unflushed keys.

## Checks

`RunShippingTest` covers the real store under power losses, damaged files and pages, a full disk and racing writes. `RunPullTest` covers the protocol in the simulator, with restarts, lost requests and a closed feature gate.
The random simulation has too few keys to ship a run.

In one run of mixed Zipf writes on small JVMs, the receiver of a refill was killed three times, and a fifth node then joined. All 316,000 keys were read back, and `weir repair verify` passed.
Its host was saturated, and 2 to 8% of each phase's writes failed, most before the first fault. TLS was not run.

## Sorted lookups

A hint offer is in key order, so `RunLookup` first tries the entry after each one that it has found, before the index and any search. A holder's lookup threads took about 0.5 cores
for 23,000 deleted hints a second, against 0.7 for 19,000. The two runs differed in their setup.

## The first prototype

An earlier one showed no gain, and its code is lost. It fetched key blocks first and then the needed value blocks, which took about 14 passes of the event loops for each page. Its imports had segments of their own,
looked up doubtful keys, waited for a checkpoint, and ran at nice 10. It moved 34,000 keys/s against 32,000 on idle nodes, and 1,000 to 20,000 under load on a saturated host.
Its rate fell after 30 s, when its sources had a merge backlog, which was [probably the cause](outage-regression.md#causes).

## Not built

- **A rebooted node reports `catching_up` until all hints are confirmed**, at about 70,000 a second. After a 5-minute outage that is some 40 s after its copies count. Comparing a holder's bucket digests with the owners' could drop whole runs of hints.
- Keys without a run, such as latest states and the newest 96 MB, still move alone.
- A node that kept over three quarters of a period's writes, as a slow one can, pulls the rest alone.
- Each client write to a node that is far behind costs two requests of `RestartCheck`, about 8% of its event loop in the first seconds.
- Tree rebuilds from stored digests, for the reasons in [sorted-runs.md](sorted-runs.md).
