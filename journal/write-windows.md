# Windows for pipelined writes

## Problem

Each ordered pipeline could keep 1,024 writes in flight, whatever they cost ([CL-17](bugs/CL-17.md)). Six pipelines on a key with 128 metadata entries queued half a second of work ahead of every other write.
The node then lowered its admission limit to 256. Each pipeline could use half of that, so together they filled it, and the other client got `OVERLOADED`.

## Design

`WriteWindows` is delay-based congestion control, like LEDBAT. The writing connections share a base window of 128 writes. Each earns more while its writes take under 16 ms longer than with the base window alone,
and loses it otherwise. A connection that uses under an eighth of its earned window loses nothing, so a noisy host does not slow a gateway. A write counts once more per 4 KiB.

An unordered connection gets no backpressure, because one slow key must delay no other. It is refused once it holds 15 times the admission that is still free.

## Results

These are single runs of `costly_flood_delays_other_writes.py` with 3 nodes on 8 cores of a busy virtual machine, without the ahead-of-time cache. A cell has the other client's median and p99 in ms. Only the first two rows ran at the same time.

| Build | `plain` | `wide-key` | `mget` |
|---|---|---|---|
| Before | 23; 56 | 233 of 278 writes refused; 524 | 23; 71 |
| 64 writes and 12 ms, with the first base latency below; the reads of a `KV.MGET` are created when they start | 10; 21 | 49; 147 | 24; 61 |
| The present base latency; reads start only in turns; small results are encoded early (`d1b2f8c2`) | 12; 26 | 37; 83 | 24; 63 and 25; 80 |
| 32 writes and 8 ms (`aff370d1`) | | 28; 71 | |
| **128 writes and 16 ms**, beside other tests on the same disk | 18; 41 | 46; 114 | 40; 154 |

No write was refused with any window. **`wide-key` and `mget` still miss 50 ms.** Side by side at a load average of 170, `mget` had a p99 of 147 and 350 ms before, and 237 and 406 ms after. Those runs neither show nor exclude a regression.

One cluster changed its parameters between phases of `benchmarks/flood`, in three rounds. Figures are thousands of writes per second.

| Base window; delay | 50 × 32 | 1 × 1,000 | 6 × 1,000 | Slowest reply of 6 × 1,000, s |
|---|---|---|---|---|
| None | 35, 45, 45 | 30, 46, 39 | 36, 51, 43 | 0.15 to 0.22 |
| 32; 8 ms | 17, 42, 37 | 21, 43, 34 | 15, 41, 36 | 0.99 to 1.16 |
| 64; 12 ms | 28, 42, 36 | 25, 45, 41 | 32, 51, 50 | 0.48 to 1.06 |
| **128; 16 ms** | 47, 50, 52 | 41, 46, 45 | 41, 48, 55 | 0.43 to 0.46 |

The widest window was chosen, because it costs no throughput and the narrowest missed 50 ms too. Windows change by factors, so floods do not converge to equal shares, and the slowest of them waits longer.

## Wrong guesses

- That a write which starts while few others run shows the base latency. It also waits for the later writes of its batch, so the base followed the queue. Now no connection may have used an earned window around that write.
- That the disk delayed the other client. In memory, its medians were 35 and 23 ms. A write needs about five passes of the loop, each of which took 5 ms in the `mget` flood.
- That reads which start outside turns lengthen those passes, and that waiting results prolong the collector's pauses of 20 to 25 ms. Neither change helped, and `aff370d1` removed both.
  The gain of creating reads late is within the noise too. It stays, because it bounds the work of one turn.

## Not built

A limit on the loop's pass time would protect only the coordinator, and not remote replicas. A limit per key would not stop a flood on many keys.
