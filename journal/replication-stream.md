# One replication stream

## Problem

A missed write cost more than a live one, so a node that fell behind stayed behind. Release 0.4.1 had separate paths for handoff, the exchange, syncs, transfer targets and backfills.

- Each hint was scanned, offered to three owners, looked up by each, and looked up again for its removal.
- Only stored runs with their values moved in bulk. Listings, unflushed keys and overwritten keys were encoded, compared and sent uncompressed on the event loops, 256 to a round trip.

The invariant to reach: catching up costs at most a quarter of a live write per key, and nearly none of it on the event loop.

## Design

There is one operation, the sync. It reads the source's position, streams the pages of the time buckets that changed after its cursor and that differ, syncs the disk, and stores the position as its cursor.
The [reference](../weir-core/README.md#repair) describes it.

| Former path | Now |
|---|---|
| `Handoff`: new keys, scans, deferral, `QuorumProgress`, holders of spare copies | `Deliveries` asks the owner to sync from the holder, and compares two cursors. |
| `TargetDelivery`'s scan, and the backfill's offers | The same request |
| The exchange's pull of single buckets, and its record of them | A sync, and the cursor |
| `RunPuller`, the listing with predicted values, the fetch by key | `PagePuller`, with one request and one page format |
| `removeIfUnchanged` for every hint | `removeRun` subtracts a run's terms from the tree. Only keys outside runs are removed singly. |

### Which cursor

| Option | For | Against |
|---|---|---|
| The change log's position, stored durably with the data | It has arrival order and detects rollbacks. | It interleaves all partitions, and expires after an hour. After an outage it also lists all that the node has received since its return, and the second source repeats everything, so the trees would still have to select. Runs and rows would need positions. |
| **The tree's change sequence, in memory** | Each bucket already records its last change. The cursor and the digests select together, at any age. Nothing new is stored, so no rollback can leave a false cursor. | A restart lists a holder's hints again. A bucket is listed whole. `OverwriteLog` stays. |

A source that resumes a memory snapshot repeats its sequences under the same tree id. It cannot keep a TCP connection, so a handshake voids the cursors of that peer.

### Confirming hints

| Option | Result |
|---|---|
| Ship each run to all three owners | Two of them decode keys that they have. |
| Prove that a replica stored a spare copy, and that the others have synced from it | It needs the identity of that replica's disk, and is lost at a restart of the holder. |
| **An ordinary sync with the holder as the source** | In an outage one holder gets all writes of a partition, so its buckets equal the owner's and nothing is listed. Other buckets move as metadata. A former replica is confirmed by digests too. |

`model/handoff.pml` was written first. It holds in 3.0 and 3.9 million states, and all seven mutants fail. Reading the code later found a case that it does not cover:
a cursor that was set between the loss of a partition and the saving of that view outlived the deletion of the data. Regaining a partition now discards its cursors.

### Pages

A page is opaque to the event loop. Its rows are compressed with the codec of runs, and stored value blocks are copied unchanged. Other values are compressed at the source in blocks of one expiry window, which the receiver stores as they are.

- **Request and reply, not a push.** The source stays stateless and needs no lease. The next page is requested when one arrives, and credits return when its keys are durable.
- **Values or metadata first** follows from the buckets' counts. A count alone is wrong for a stale source, whose old buckets have versions that the puller has replaced. The puller therefore subtracts its own surplus in later buckets.
- A stream stops asking for values after a page of which under an eighth was missing. Without that, a suspended pull fetched all 65,536 keys of a test again.
- **Equal entries** are found by seeking in the local runs that overlap their stamps. A plain merge join would read a whole merged run for a sparse page.
- Fewer than 64 absent keys go through the log, because a run has a directory, a filter and a later merge.

## Cost per key

`PageBenchmark`, 480,000 reports of 1 KB that compress to 269 bytes, second round, in µs of CPU time. It is one run on a host with a load of 110 on 32 cores, so compare the rows only with each other.

| Step | Total | Event loop |
|---|---|---|
| Live write and its flush, in the store alone | 10.6 | 4.5 |
| Receiver: import from runs | 3.2 | 0.71 |
| Receiver: import of unflushed keys | 4.7 | 1.2 |
| Receiver: metadata of keys that it has | 1.5 | 0.06 |
| Source: runs with values | 2.0 | 0.14 |
| Source: metadata of runs | 1.1 | 0.10 |
| Source: unflushed keys | 8.2 | 5.3 |
| Holder: removal of runs | 0.67 | 0.07 |

An import costs 30% of the store's part of a live write, and 16% of that on the event loop. A live copy also needs its socket, decoding and reply, which this does not count, and the import's later merges are not counted either.
**Unflushed keys miss the invariant at the source**, where the scan of the state cache and the copy from the value cache belong to the loop. Their number is bounded by one flush and the latest states.

## Clusters

Four nodes of 2 cores on tmpfs, with trained start-up caches, three clusters at a time on an otherwise idle machine. Each number is one run, in seconds from the restart to convergence.
**All targets are missed.** The healing after the triple fault was not measured, and neither was the last change, which limits hints to one slot during a catch-up.

| Case | Target | Before | Hints by cursor | Pages | Pages and 16 slots |
|---|---|---|---|---|---|
| 3 million missed keys, as in a 5-minute outage | 15 | 62 | 32 | | 33 |
| 10 s of outage at 52,000 mixed writes/s | 10 | 64, 67 | | 28, 45, 45 | 22, 23, 25, 31, 38 |
| The write p99 of that recovery, in ms | 40 | Over 1% refused | | 63, 103, not recorded | 113, 43, 688, 1,017, 159 |
| Refill of 3.3 million keys | 6 | 29 | | | 28 |

- The long outage gains because the hints go with the data: they took 25 s more. The write p99 is 10 to 11 ms in all three builds.
- **Pages did not speed up the long outage or the refill,** which average 100,000 to 120,000 keys/s. In the refill the receiver's compilers use 18 s of CPU time, its loop 11 s, and imports and pages 9 s.
  Bulk keys already moved as runs, and the loop's time includes the live writes.
- The short outage is near saturation: its p99 is 210 to 920 ms before the restart, in every build. One run with 16 slots refused 15,000 writes, against 85,000 and 165,000 before.
  The slots shorten the recovery and **may raise its p99**; the runs are too few to tell.

### Starved nodes

On 120 machines, a node at half speed never caught up: it took 9,000 of 10,000 live copies a second and pulled 0.4 MB/s, or 2 to 4 MB/s without writes.
`SaturatedLoopTest` shows one cause. Within seconds every window is at 64 KiB, because a request waits several passes for the local store, and only the source's round trip counts as the baseline.
A page then has 51 keys. The listings of hints share that window in arrival order, and find almost nothing.

| Change, cumulative with the first | Keys of 11,300 that are missing after 60 s, with two thirds of each pass |
|---|---|
| None | 3,823 |
| One slot for hints during a catch-up (**kept**; it also fixes the case with passes of 800 ms) | 1,983 |
| No slot for hints | 379 |
| A request is slow after 8 round trips instead of 4 | 368 |
| A least window of 256 KiB | 670 |
| The same, and an owner delays its answer by 5 s instead of 1 s | 111 |

Release 0.4.1 passed this case, so it is **a regression**. The other changes affect slow disks and links, and were not tested there.

## Wrong guesses

- **Cheaper keys alone changed nothing.** With pages, the short outage still took 45 s, and the receiver's page threads ran 0.2 s in the first 7 s. Counts bound it: 4 slots per source, 2 for a long pull, 4 runs at a time, 16 pages per import,
  and windows that shrank above 4 MiB of unstored pages. With 16 slots, and listings at normal priority, the same build took 23 s, but single runs vary by a factor of 1.7.
- **Hints that wait for catch-up starve** on a slow node, which always has another pull. A limit of 10 s fixed that, and then made the holders a second, slower source of every long backlog. They now wait for one other pull to finish.
- **A round every 500 ms** for each partition of a cooled-down node is 770 syncs a second on 6 nodes, by calculation. Such rounds now come every 5 s.
- Three clusters on one disk throttle each other through `scheduler.latency_limit_ms`. The runs of that attempt are not in the table.

## Checks

The random simulation enables `RUN_FAULT` in four of five seeds. Every key with one value can then be in a run, and a tenth of the steps merge a run, omit values, shorten a page, or decline an import or a removal.
Crashes, rollbacks, full disks and corrupt keys come from its other faults. Seeds 0 to 119 pass. Two planted errors:

| Error | Seeds 0 to 59 |
|---|---|
| A holder deletes hints whatever the cursors are. | Seed 2 fails: a write is on fewer than two disks. |
| A sync skips a run that was merged during its pull. | None fails, and no test does. The error may be harmless, because a merged run has a new id, which the scan does not skip. |

The simulation runs the protocol in `weir-core`. `RunShippingTest` covers the page format, the import and the removal on the real store.

## Not built

[The breakdown of a catch-up](catch-up-breakdown.md) measured the candidates that followed, and [starved nodes](starved-node.md) have their own entry. Expired history still moves as single states, because a run needs a value segment.
Sockets of pages were not measured with TLS.
