# Shipping runs

**A prototype that was never merged, and showed no gain. Its code is lost.**

## Problem

Refill, rebalance and catch-up move history key by key, and the target compresses it again (sorted-runs.md).

## Design

- Shipping precedes each pass of a sync if at least 512 keys are missing and the feature gate is open. The pass then skips the covered runs; otherwise it would list every key again.
- The target fetches key blocks, selects the absent keys of differing time buckets, and requests only their value blocks. Pages of keys with values would repeat blocks, because a merged run interleaves up to 64 sources of values.
- Value blocks are stored as received, after a CRC32C check. Key blocks are encoded again with local addresses. Other keys take the existing merge.
- An import syncs two segments. One task then adds their runs, tree terms, change log entries and one log record. A checkpoint alone would not do: a duplicate write could be acknowledged on a state that a crash removes.

| Hazard | Rule |
|---|---|
| A key is written, cached or imported after its check for absence | The open import watches the partition, and marks that entry dead. |
| An import overtakes a lookup | The lookup is repeated. |
| Only the checkpoint thread changes key filters | Each import has its own filter until a checkpoint. |
| Collection and loss of run entries are not logged | A checkpoint precedes the commit, so a replay finds no duplicate. |
| A restarted source reuses ids | Peers see run ids plus a random offset. |
| A source's run is merged, freed or damaged; the target's disk is low | Those keys move one by one. |

## Checks

A review by a second model found no loss or wrong answer in the change feed, purges, replay, mixed versions, corrupt blocks or a full disk. The storage tests, `RandomSimulationTest` and 300 further seeds pass.
The other simulator tests, TLS, a rebalance and a mixed cluster have not run. Tiny runs on half of the simulator's hosts change the histories of pinned seeds.

## Measurements

Each is one run on a guest with a load of 60 to 200 on 32 cores. The first two precede the fixes in [starved-catch-up.md](starved-catch-up.md), and had a profiler.

| Run | Result |
|---|---|
| `benchmarks/run refill`, 2 million keys | Caught up after 100 s; 10,000 to 20,000 repaired keys/s |
| `benchmarks/run node-outage`, 3 million keys | 5,000 keys/s for 30 s, and then about 1,000. It had not converged after 100 s. |
| Three idle nodes, 404,000 keys, no ahead-of-time cache | 34,000 keys/s, against 32,000 without shipping; about 220 bytes sent per key |

**The cost per key is not the limit.** The import threads used about 5 µs per key, and at most 0.14 cores. In the outage run, the compilers had half of the returning node's CPU time and the imports 1%.
The fall after 30 s coincides with the end of the hints' deferral, and with a merge backlog on the sources. Which of them causes it is unknown.

Without shipping, `82215d92` on an idle machine reported the node caught up 133 s after a 5-minute outage. Release 0.2.0 took 66 s on other machines, with sharded clients and random values.
The two were not alternated, so a regression is likely but not established. That run and two refills had a timeout of 340 s, which was too short for their checks, so they printed no figures.

## Next steps

These follow from the code and the profiles. None is built.

| Cause | Change |
|---|---|
| A page takes about 14 passes of the event loops, and holds one run. A flushed run has about 700 keys, and a partition up to 15 such runs. | Let a page span runs, request the next page early, and open 10 imports. |
| The import threads, and the lookups of keys that pass the filter, run at nice 10 beside the compilers. | Give them normal priority. |
| A source charges each page 128 KiB, whatever its size. | Pages that span runs are full. |
| A full state cache refuses an import, and the rest of that partition then moves key by key. | Refuse only for a disk error or a low disk, and otherwise wait for the checkpoint. |
| An import of 40,960 JSON keys is under an eighth of a segment, so merges compress it again. | Double that limit. |
| A source refuses the blocks of a run that it has just merged, although their files still exist. | Check only that the id is from this process. |
| Hints stop waiting after 30 s, and compete with the pulls. | If another owner has confirmed them, let them wait until the first syncs end. |
| Each client write to a node that is far behind costs two requests of `RestartCheck`. | Batch them. |

A cold refill also has a fixed time: the JVM's start, and 5 s for writes in flight. A rate of 500,000 keys/s can therefore show only with over 10 million keys.

Tree rebuilds from stored digests were not designed further, for the reasons in [sorted-runs.md](sorted-runs.md). Summing each run's terms on a reader thread, as its collection does, would need no format change.
