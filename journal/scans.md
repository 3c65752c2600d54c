# Scans and exports

## Problem

Keys without a hash tag could only be read by name, so nobody could list or export a fleet.

## Design

A scan is a [range read](range-reads.md) over whole, consecutive partitions. `RangeOperation` fills the pages of both, and `QuorumScan` merges the replicas.
The cursor is a partition and a key. It has no lease or iterator, so a stalled consumer holds nothing.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Where to filter | In the store, after it lists a page and before it loads values | At the coordinator, a rare pattern loads and sends every value twice. Inside the iterator, a page has no bound on examined keys. |
| Glob | Shift-And, with at most five words of state | Backtracking to the last `*` costs the pattern's length for each key byte. The JDK's regular expressions backtrack further. |
| Partitions in a page | Up to 256, in sequence | With one, an empty cluster takes 256 requests. Reading ahead in parallel discards work when the page fills. |
| Resuming an export | A checkpoint of the cursors and the synced length | Cursors among the lines, which every consumer would have to skip |

**`PERSISTENT` is not a filter on keys.** A replica lists a key only if its own state has a value without a TTL, and skips its [sorted runs](sorted-runs.md).
If a delete or a value with a TTL has replaced that value on one replica, only the stale replica lists the key, and a plain merge would return the old value.
The page therefore ends at the first key that some replica of the quorum did not list, and a quorum read of that key decides. Large values already took that path.
Each such key costs one page, so the scan is slow beside a replica that lacks many new keys. Reading them together would fix that.

**A scan is a read for [refusals](refusals-and-reads.md).** `RecentReads` knew ranges by one order hash, so a scan is recorded under its partition.
Returned keys also fill its table. Above 390,000 in 4 s on one replica, its refusals assume that the refused value was read, which is the safe side (not measured).

**A wrong guess.** The scan's request first reused the range request's decoder, which takes any remaining bytes for an optional tag key.
A scan has no tag, so that decoder consumed the frame's trailer whenever there was one. The scan's own tests had none, and `FrameFuzzTest` found it.
A scan without options failed too, on a real cluster only: the dispatcher assumed that a data command has an argument, and every test passed one.

## Measurements

Three nodes with 256 partitions held 200,000 values of 1 KB, of which 20,000 had no TTL. The nodes were minutes old, and the machine had a load of about 100 on 32 cores,
so the times only rank the cases. CLI times include the JVM's start. One run each, unless a range is given.

| Case | Keys returned | Seconds |
|---|---|---|
| `weir export` | 200,000 | 11.6 |
| `weir scan` | 200,000 | 18.4 |
| `weir scan --persistent` | 20,000 | 3.2 |
| `weir scan --match` of one key | 1 | 5.2 |
| `GET /v1/scan` of half the slots, two runs | 100,002 | 8.2 to 10.2 |
| `weir scan` of half the slots, three runs | 100,002 | 6.0 to 7.7 |
| The same, validating UTF-8 by a `String` round trip instead of Netty's `isText`; not kept | 100,002 | 7.2 to 8.2 |
| That variant with the optimizing compiler, for 30% more CPU time; not kept | 100,002 | 5.9 to 9.3 |

Three exports had exactly the written keys and values: an undisturbed one, one resumed after `kill -9`, and one during which a node was killed.
The latency of writes during a scan was not measured.

## Interrupting a scan

An independent tester (a model) interrupted `weir scan` while it wrote to a slow pipe. The last line was cut off, and the cursor repeated 651 keys; none was missing. With a file, 4 of 4 resumptions were exact.
Waiting for the page would make Ctrl-C hang behind a stuck reader, so the command does not wait.
