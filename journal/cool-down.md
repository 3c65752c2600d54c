# Cool-down, hedging and the HINTED answer

## Signals

| Signal | Limit | Catches |
|---|---|---|
| Lowest durable-write latency in each 100 ms interval | Over 15 ms and 3x the median of the peers' means, 3 intervals in a row | A slow disk |
| Age of the oldest unanswered request, or of the peer's oldest pending sync | Over 200 ms and 8x the median | A stalled disk, a paused process |
| Closed connection, or 1 s of silence | | A dead or partitioned node |
| The peer's report of an append error | | A full or failed disk |

The minimum was chosen over a mean or a percentile. A garbage collection pause delays some writes of
an interval; a slow disk delays all of them. An interval in which this process was itself paused is
not evaluated, because every peer looks stalled until its replies have been read.

## Two hedge delays

With all three replicas usable, a late quorum needs two slow nodes or a slow coordinator. A short
delay there would answer `HINTED`, which a quorum read may not see, on every cold start. So the delay
is 200 ms. With one replica out, either of the others can hold up the write, and the delay is 3x the
median latency, at least 8 ms.

Reads go to the two replicas whose oldest unanswered request is youngest, so they leave a stalled
node within a few milliseconds, long before it is cooled.

## What it is worth on real processes

Measured with `benchmarks/ablation` at `22fa0c8`; [runs/protections.md](runs/protections.md) has every run. All five peers
cooled the sick host within 500 ms in 41 of 45 faults: a slow disk after about 400 ms, a stalled or paused host after about 300 ms.

The guess was that the triple fault fails without the cool-down. It mostly does not. At 60,000 writes/s, the p99 without it was
21 to 31 ms in four of five faults, about the same as with it, because a quorum does not wait for the third replica. The fifth gave
210 ms, while the default cluster on the same disk gave 62 ms. Without the per-peer windows alone, it was 26 to 49 ms.

With both off, 93 to 100% of the writes were accepted beside a second cluster at the same rate, and reads beside a stalled disk
had a p99 of 264 and 395 ms, against 21 to 42 ms with either on. That suggests that each covers for the other. It is weak
evidence: those two clusters ran at the same time, and beside a lighter neighbour both configurations kept promise 4.

Both stay. A full window is the only bound on the requests that wait for a stalled peer if the cool-down does not apply, as when a
third of the peers are already cooled. The cool-down keeps handoff, reads and optional writes off the sick host.

Running two clusters on one disk doubled the number of runs, and was a mistake for the comparison: each failure hit both.

## Detection with direct writes

`benchmarks/run` reported 1.1 to 1.6 s until the last node had cooled a slow disk. **Most of that was an error of the benchmark.** Of six nodes, one shares no partition with the
slow node and does not monitor it. The benchmark now counts only replication peers, and the unchanged server had 521, 391 and 427 ms. The search found two real delays:

- Direct writes leave a peer only its probes as samples. A probe that took over 85 ms cost an interval without a sample, which did not count. A pending probe that is
  older than the limit now makes its interval slow, and a suspect is probed in every interval.
- With five tracked nodes, the cap is one. A peer that had recovered held it for up to 4 s. A failing peer now replaces it, so the cap still holds.
  Not counting the recovered peer was rejected, because intermittent peers could then exceed the cap.

| Time until all peers have cooled the node, ms | Before | After |
|---|---|---|
| Simulator, syncs of 50 ms, five seeds | 340 to 500 | 320 to 400 |
| Syncs of 70 ms | 540 to 680 | 320 to 400 |
| Syncs of 20 ms on average | 320 to 1,080 | The same |
| The triple fault on an idle machine, three alternating runs | 521, 391, 427 | 399, 376, 386 |

A simulated sync of 20 ms takes 10 to 30 ms, so some probes are under the limit of 15 ms.
