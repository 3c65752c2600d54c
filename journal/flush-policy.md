# When the client flushes, and whom it asks for a read

## Problem

With [every request direct](client-stalls.md), default clients on 120 machines still had a fault p99 of 66 ms. That was one run of 18 generators, on other machines than the 84 ms before.
Such a client trades its wait for a flush against the queue that more packets cause, and one machine has no such queue.

## The flush interval on 120 machines

A temporary build switched the interval of all 20 generators every 5 s, four times per variant, at 400,000 writes/s without a fault. Latencies run from the client's call.
The merged p99s are interpolated between histogram buckets, and the other latencies are the median of the 80 samples. The three groups of generators lost about 0.1, 0.25 and 0.55 cores to steal time.

| Interval, ms | Socket writes/s per generator | Probe delay p50, ms | Nodes' wait p99, ms | Direct write p50; p99, ms | Merged write p99, ms | The same by group |
|---|---|---|---|---|---|---|
| 4 | 22,400 | 25 | 31 | 30; 61 | 99 | 59, 76, 126 |
| 8 | 14,500 | 16 | 22 | 24; 45 | 90 | 52, 64, 117 |
| Adaptive, 13 on average | 10,000 | 5 | 24 | 16; 37 | 65 | 33, 48, 81 |
| 15 | 8,800 | 4 | 25 | 16; 38 | 76 | 40, 49, 112 |
| 24 | 6,100 | 2 | 14 | 18; 34 | 68 | 38, 61, 80 |

- **The path is limited by packets.** On one sampled generator, the tunnel's processes took 1.1 cores and the I/O thread 0.6. Above about 10,000 socket writes/s, its queue costs more than a shorter interval saves.
- So 120 connections need 12 ms or more, where a sharded client needs 2. Steal time lengthens that queue too. **No interval reaches the target of 30 ms on these machines.**
- The adaptive interval was already near the best. The wrong guess was that steal time drove it needlessly high.
- 1,750 requests/s asked for an immediate flush. About 350 are probes and polls, and the rest mostly fetches and `PING`s.
- Coordinated writes were 0.2% of all, with a median of 33 ms.

## Changes

Their effect on the latency was not measured one by one.

| Change | Evidence |
|---|---|
| The longest interval is 167 µs per connection instead of 125. | The last two rows above |
| The limits of a node's silence rise by the interval, so that a queue causes no `PING`s. | Reasoned only |
| A read's primary is the replica with the next flush. | With 120 mock nodes at 15 ms, 440 to 570 immediate requests/s against 930 to 990 |
| From an interval of 4 ms, the flush timers share one wake-up per millisecond. | No difference beyond the noise on a loaded host |
| Rare requests that need a further round trip flush at once. A flush cancels the timer. | Reasoned only |
| A spare copy waits up to 5 ms for the next flush. | In the fault of the two runs below, 3,950 socket writes/s per generator against 5,280, and 67 µs of client CPU time per write against 70 |

These were only reasoned about:

| Option | Why not |
|---|---|
| Stagger the flushes by zone, so that two replicas have a write within two thirds of the interval | The mean wait stays the same, and stalls set the tail. |
| Let a node hold a read's reply for its next commit | It saves up to a third of the replies' packets, and adds a commit to every read. |

## Reads that miss the caches

Promise 5 failed on 120 machines and in `benchmarks/run starvation`, with many client timeouts. In the one run that was traced, they came from the read-back. Reading the code gave two causes:

- A direct request could wait 1 s to start and then run for 1 s. Both together are now limited to `request.timeout_ms`.
- Two replicas complete a read, so nothing limited the third one's backlog. `ReadRecipients` now skips it, and picks the primary by backlog too.

`benchmarks/run starvation --client default --nodes 5 --generators 4 --duration-factor 0.3` ran once before and once after both, with the changes of the last four rows above.
Client timeouts fell from 2,540 to 0, and promise 5 passed. Immediate requests per read of the read-back fell from 0.7 to 0.3. The fault's write p99 was 29 and 32 ms.

## Bytes and CPU time against 0.3.0

The client seemed to send 18% more bytes than with 0.3.0. That comparison used this release's client for both, and nodes of 0.3.0 list no fallbacks for it, so they forwarded the spare copies themselves.
These are the bytes per write of 1 KiB on 6 nodes with one slow disk:

| Client | Nodes of 0.3.0 | Nodes of 0.4.0 |
|---|---|---|
| 0.3.0 | 3,580 | 3,579 |
| 0.4.0 | 2,985 | 3,581 |

The client's CPU time is still higher. In three alternating runs of 6 s on these nodes, the whole generator took 27, 28 and 27 µs per write, and that of 0.3.0 took 24, 28 and 24.
It made 4,900 socket writes/s against 6,100 to 6,500. The new build had temporary counters, and the difference was not profiled.
