# Slow reads, and floods of reads

## Why reads looked slower than writes

Wrong guess: that `KV.MGET` reads its keys in several round trips. Its first 256 keys start at once. But `weir bench` sends 90% of its keys in
batches of 20, and gives each key the latency of its whole batch, which is that of the slowest node.

Six nodes on one 8-core VM took 20,000 writes/s and 2,000 keys/s through coordinators. Each cell is one run's p50 and p99 in ms, on the release.

| Writes | Write | `KV.GET` | Batch of 20 |
|---|---|---|---|
| Zipf | 7.4; 11.5 | 5.2; 12.6 | 10.4; 16.9 |
| Uniform | 7.6; 11.7 | 5.2; 12.4 | 10.2; 16.9 |

A single read is faster than a write at the median, and at this load hot keys change nothing. The Java client now reads small batches directly.

## A flood of cold reads

Six nodes shared 6 cores and one disk, with 32 MiB caches, 1.2 million values of 1 KB and no ahead-of-time cache. The Java client sent 10,000 writes/s.
For 25 s, 48 plain connections each repeated a `KV.MGET` of 1,000 random keys. The nodes were short of CPU: the readers, the compiler and the
event loop each took about a third. Each figure is one run on a noisy VM, and each row includes the changes above it.

| Build | Writes accepted | Write p50 ms | Thousand keys read | Thousand keys failed |
|---|---|---|---|---|
| The release | 96.0 to 100%, 5 runs | 121 to 266 | 509 to 793 | 175 to 505 |
| With stalled reads and direct writes; ticks skip old reads; 16 reads per ordered connection once 1,024 run | 64; 77% | 532; 283 | 411; 488 | 24; 13 |
| Direct writers have their own rotation | 83% | 276 | 479 | 11 |
| A cooled peer's reply to its oldest read is progress | 66; 73% | 545; 371 | 194; not recorded | 204; not recorded |
| **A read stalls only after 8 times the median write latency** | 94.1 to 98.7%, 4 runs | 79 to 143 | 276 to 465 | 9 to 21 |
| **The backlog limit falls with the median write latency** | 100%, 4 runs | 21 to 50 | 370 to 797 | 0 |

The write p99 in the last row was 147 to 228 ms, and reads ran 0 to 31% slower than on the release on the same VM.

The cause of the regression was [stalled reads](stalled-reads.md). With loop passes of about 100 ms every peer looked unresponsive, so reads left their windows
and the admission limit, and every key of every command started at once. In one run the successful reads fell to 416 in 5 s. The release's own fault
was that congestion lowered the limits of reads and writes together, and only at a latency of 300 ms.

Wrong guesses, in order:

1. The tick's checks of waiting reads, which were 10% of a node's CPU. Removing most of them, with the fixed backlog limit, did not help six
   nodes. On three nodes with 2 cores each, the median of other clients' reads was 49 to 77 ms, against the release's 198 to 244.
2. Direct writes starved in the input rotation, which gave them at most 5 ms per pass. The gain of the new rotation is within the noise. It stays,
   because a replica must parse three times as many commands as a coordinator did.
3. Copies filled the client's send windows. With a third of the weight for each copy, 48 to 90% of the writes were accepted. Not kept.
4. The client was short of CPU. Cores of its own changed nothing.

The cost: where writes always take 80 ms, a node's ordered connections share 128 running reads, beyond 16 each. That case was not measured.

## When the disk is the limit

Pipelined reads of cold keys sometimes got `UNAVAILABLE` in a cluster without faults. To reproduce that, `tools/disk-delay` added a delay to every disk read of four
small nodes with 60,000 keys. Sixteen ordered connections each sent 400 `KV.GET` or a `KV.MGET` of 1,000 keys at a time, for 5 s. The table has successful reads per second and
the failed share, from one run each on a machine with a load average of 17 to 80. Each row includes the changes above it.

| Build | `KV.GET`, 2 ms | `KV.MGET`, 2 ms | `KV.GET`, 8 ms | `KV.MGET`, 8 ms | `KV.GET`, 2 ms, one node empty |
|---|---|---|---|---|---|
| Before | 1,154; 67% | 141; 98% | 4; 99.9% | 3; 100% | 15; 99.6% |
| The backlog limit follows read latency; a retry keeps slow replies | 2,250; 0 | 1,024; 78% | 66; 98% | 35; 99% | 43; 99% |
| Values have their own threads; `DiskReadQueue` | 2,730; 11% | 2,655; 27% | 728; 77% | 695; 75% | 2,623; 13% |
| Replicas report progress | 1,561; 0 | 1,880; 0 | 650; 50% | 652; 83% | 1,427; 31% |
| The limit grows slowly above 50 ms | 2,070; 0 | 1,875; 0 | 647; 75% | 573; 0 | 1,691; 0 |
| No budgeted hedges at the limit, which starts at 64 | 2,699; 0 | 2,638; 0 | 631 and 742; 0 | 649 and 639; 34 and 39% | 689; 46% |

In the last row's run the machine was so short of CPU time that reads without any delay failed too, so its remaining failures are not attributed. The old and the new build then ran
alternately, twice each, with all nodes and clients on 2 otherwise idle cores. The new one also has other changes of that day.

| Reads per second; failed share | Old | New |
|---|---|---|
| `KV.GET`, 2 ms | 1,655; 31% and 1,249; 59% | 2,875; 0 and 3,075; 0 |
| `KV.GET`, no delay | 13,867 and 15,866 | 9,837 and 9,107 |
| `KV.MGET`, no delay | 10,905 and 18,121 | 11,230 and 9,623 |

So pipelined reads on nodes that are short of CPU time are about a third slower. The likely cause is that a lower limit makes batches smaller; it was not isolated.

It was a congestion collapse with four causes.

1. Only the latency of writes limited the running reads, so a node with fast syncs queued seconds of disk reads.
2. A replica served up to 32,768 queued reads in order, long after their deadlines. One overload spoiled the following minute.
3. A coordinator took a replica that had not answered it for 100 ms for stalled, and lifted the backpressure. That happened behind a burst of lookups, which shared a queue with
   the values of earlier reads, and behind the reads of other coordinators. My first guess was that the limit alone would be enough; this feedback defeated it.
4. If one replica failed or was catching up, each new round discarded the pending requests to the other two and sent them again.

Not built: a limit on running reads inside the store's event loop, which would tie their rate to the length of a loop pass. A stall time that follows the coordinator's own read latency would
not help a coordinator that has had no reply yet.

## A range read behind a slow write

`RangeCommandTest` once got `OVERLOADED` on a busy machine. A pipelined command's deadline starts with the last write that it waited for, and a range read could queue only during the first half
of its timeout, so after a sync of 750 ms it could not queue at all. That cause is inferred. It now queues for half of its remaining time.
