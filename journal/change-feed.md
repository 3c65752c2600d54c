# Change feed

**A design only. `KV.CHANGES` is not built, and nothing here was measured or model-checked.**

## Problem

A live map of the fleet must poll every key. A consumer needs each acknowledged write, or a state that replaces it, at least once,
and must end with what `KV.GET` returns. It may never delay a write or retain data.

## Options

| Source | Outcome |
|---|---|
| The write-time index, up to the watermark | Rejected. Late and repaired writes land behind the reader, and the watermark stops while a replica is down. |
| The commit log | Rejected. It has refused deltas and lacks bulk values, and its segments are freed once history is in [sorted runs](sorted-runs.md). |
| The runs | Rejected. They are in key order, and hold only new history. |
| A list of changed keys on each replica, in arrival order, with a vector cursor | Chosen. |

## Storage

- Every state change passes `KeyIndex.replaceState`, also for a key that later moves to a run. List the calls from `ClientWrites`, `DeltaWriter`, `addRepairedKey` and the replay.
  Skip `pruneState`, `dropVersions` and `relocateValue`. Flushes and merges of runs change no state.
- Do not add an index row for each write, which runs have just removed. Keep one list for each partition and generation, and write it at the checkpoint as one compressed block.
  Delete whole files by age and by a byte limit. The write-time rows cannot serve, because they omit keys in runs.
- An offset is a log position, so that the replay rebuilds the same list. Lookups finish out of order: publish only below the durable position and the oldest unmerged write.
- Store keys, not states. With key names of 30 bytes, 50,000 writes/s take 5.4 GB an hour before compression (calculated).

## Reading

The coordinator takes the next keys from each replica, removes duplicates, and reads them from a quorum. An absent key is delivered as deleted,
so a collected tombstone needs no retention. Recent values are still in the log's cache; a consumer more than a checkpoint behind pays two decompressed blocks for each key of history.

A replica can list a write before a second one has it, and a quorum read can then miss it. So the read that advances a replica's offset must include that replica.
A later read from the other two could still return the older state. That is repaired when they list the write in turn, so the final state is right; a duplicate may
be dropped only if the delivered state covers the listing replica's. Like a [scan](scans.md), these reads must be recorded in `RecentReads`.

## Cursor

For each partition, it has a node, an incarnation and an offset for each replica. With 256 partitions that is 768 components, so encode each node once, with one offset while all its partitions
are read to the same position. `ScanCursor` has the checks of the cluster, the options and the checksum.

| Event | Rule |
|---|---|
| A replica is down | Continue with the others. Repair brings every write to every replica, so one unbroken component is complete. |
| A disk is rolled back, or a partition is reset | The component is broken. Offsets can repeat, so the incarnation must change, also after a memory snapshot. |
| A transfer adds a replica | Follow it from its current offset. It is unbroken once an unbroken replica has synced from it past that offset, and the consumer has read that sync's entries. |
| `START` | Record the offsets, run a scan, then follow. |
| No component is unbroken, or all are past the retention | `CURSOREXPIRED`, never a gap. |

Open: expiry changes no state, and `KV.GET` has no expiry time, so a consumer cannot tell when to drop a value. The transfer rule needs a model before code.
