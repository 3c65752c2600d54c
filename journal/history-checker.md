# The load generator's history and checker

## Problem

Every benchmark has to check every answer, at up to 500,000 writes/s per process, without adding to a p99 whose target
is 20 ms. A minute at that rate is 30 million writes and 30 GB of values. The checker also has to be independent of the
server: if it reused the server's version vectors, a bug in the merge would be in both.

## Storing the history

| Option | Cost per write | Outcome |
|---|---|---|
| An object per operation, checked after the run | about 100 bytes of long-lived heap | Reasoned about only: 3 GB a minute for the collector to copy. |
| A memory-mapped file | 8 bytes | Reasoned about only: it survives a generator crash, but writeback can stall the generator on the disk that the test is slowing down. |
| One off-heap word per write, checked online | 8 bytes | Chosen. |

Three choices make 8 bytes enough. A write's index in the log is its sequence number, since the protocol allows gaps. A
value is a function of its key and that index, so a read is verified by generating the value again. Reads are not
recorded at all: each notes what it must see when it starts and is checked when it returns.

One thread owns each set of vehicles, and replies reach it through a queue, so the checker has no locks. A read's lower
bound therefore omits any `OK` still in that queue, up to one 1 ms tick. That can miss a violation but cannot invent one.

## Multi-writer keys

The model uses only the protocol's rule: a write covers the earlier sequences of its writer and the siblings that its
context's read returned. The first idea was "a value may be absent if any write that covers it was sent". It accepts a
real loss: the covering write fails, is never stored, and both are gone. The rule in use is recursive: an absence is
explained by a covering write that is visible, is a delete, or is itself explained. Covering only points to lower
indexes, so one descending pass evaluates it.

Every failed write counts as possibly stored, even after `OVERLOADED`, because the client may have hedged it.

**A wrong guess about the test store.** A stress run (70% multi-writer traffic, half of the writes failing, a quarter
`HINTED`) failed on the supposedly correct in-memory store: 1 of 12 runs, then 22 of 72 at the worst setting. The store
was wrong. When a `HINTED` write with both a writer and a context arrived after that writer's next sequence, it dropped
the whole write, context included, so a value that an acknowledged write had replaced stayed. Once the store applied
the context, 144 of 144 runs passed with the checker unchanged. A real replica has the same obligation on handoff.

## Convergence

Reasoned about, and rejected:

- Quorum reads. They hide one stale replica and trigger read repair.
- Comparing the servers' hash trees. That trusts the mechanism under test.
- Probing throughout the fault, to have less left at the end. It triples the request rate in the phase being measured.
- Probing latest keys under an unchanged load. Each is overwritten within seconds, so the check would pass with repair
  switched off. One vehicle in seven now stops overwriting; a test with a store that never repairs fails because of it.

The scan takes time itself, so the result is an interval, and a scan that cannot finish is `INCONCLUSIVE`. It goes
through 16 strata of vehicles, so that its first sixteenth samples the whole run and the missing copies found there are
being re-read early. Against an in-process map with 16-byte values, it confirmed 8.4 million copies in 17.5 s at a limit
of 500,000/s, and the read-back of 3.1 million keys took 6.4 s (one run).

## Misses in percentiles

Recording a miss as 2 s invents a latency, and dropping it rewards shedding. Histograms hold accepted requests only, and
the rank is shifted by the miss count, so a percentile is either a real latency or "miss". Promise 4 is worded in terms
of accepted writes and allows 20% to be lost, so its verdict uses the unshifted p99 and states the miss count.

## The generator's own pauses

500,000 writes/s and 50,000 reads/s with 1 KB values and 4 million vehicles, through the Java client to `DiscardServer`.
The generator had 4 cores of a shared AMD EPYC virtual machine. JDK 25 unless stated; 10 to 12 s measured; one run per row
unless several figures are given. "Touched" is `-XX:+AlwaysPreTouch`, THP is `-XX:+UseTransparentHugePages`. The first
two rows started at the full rate, the others after 3 s at a tenth of it.

| Collector and heap | Accepted | Write p99 | GC time |
|---|---|---|---|
| G1, 10 ms goal, growing from 512 MB | 49% | miss | 3,681 ms |
| ZGC, growing from 512 MB | 33% | miss | 180 ms |
| G1, 10 ms goal, 2 GB, touched | 77% | miss | 2,436 ms |
| G1, 10 ms goal, 2 GB, THP | 86% | miss | 2,329 ms |
| G1, 10 ms goal, 2 GB, touched, THP | 69% | miss | 2,366 ms |
| ZGC, 2 GB, touched, THP | 100% | 8.8 ms | 195 ms |
| Parallel, 2 GB, touched, THP | 100% | 7.2 ms | 25 ms |
| ZGC, growing from 1.5 GB, touched, THP | 12%, 33%, 40% | miss | 0, 0, 282 ms |
| Parallel, from 1.5 GB with 1 GB young, touched, THP | 100% three times | 7.2, 5.6, 3.5 ms | 13, 19, 19 ms |
| The last two on JDK 17: ZGC; Parallel | 79%; 100% | miss; 20 ms | 105; 25 ms |

The expectation was that a low-pause collector would win. It lost whenever its heap could grow, with no GC time at all in
two runs, which points to first-touch page faults. G1 spent a quarter of the run collecting; the likely cause is that a
backlog makes requests survive a young collection, which lengthens the backlog. The parallel collector with a large
fixed young generation finds almost nothing alive, and is the choice. Its risk is a full collection after a long overload;
the report shows GC time and send delay per phase for that reason. THP was not measured by itself for this collector.
