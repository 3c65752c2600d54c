# Hints are data in a partition that the node does not own

## Problem

Four situations leave data on a node that is not a replica: a fallback took a write; a stale
coordinator wrote to a former owner; a transfer committed; a transfer was aborted. Each needs the
same guarantee, that the copy is deleted only when the replicas durably have it.

## Options

| Option | Assessment (reasoned, not measured) |
|---|---|
| A hint log for each target, replayed in order | Sequential and cheap, but a 10-minute outage of overwrites replays 60 versions of each key. The target may no longer be a replica at delivery. |
| A separate hint store, merged by key, with a target for each row | A second storage engine to make crash-safe, and the other three situations still need their own code. |
| **Store the write as any other, under its partition; ownership decides what it is** | Chosen. One store, one merge, one handoff. A node that becomes an owner already has its hints in place. |

A hint has no target. Handoff offers its metadata to every current replica, each fetches what it
lacks, and the hint is removed, if unchanged, when all have confirmed. That is stricter than "the
target and two replicas", and costs one index lookup on each replica that already has the write.

A write that reached two replicas, while the third timed out, leaves no hint. The third replica
pulls it by write time within seconds; see anti-entropy.md.

## The spare copy

With `hint.spare_copy=true`, a fallback takes the copy of a skipped replica even when the other two
replicas give `OK`. The first design assumed that these hints were what made 60 s convergence possible.
They are not: the returning replica can pull the same writes by write time.

Measured on six nodes of 2 cores on one shared machine and disk, at 20,000 writes/s of 1 KB. One run each.

| Scenario | Figure | `true` | `false` |
|---|---|---|---|
| One node killed for 60 s, new keys | Hints at its return | 613,000 | 4,700 |
| | CPU per write, outage and catch-up | 150 and 266 µs | 148 and 252 µs |
| | Write p99, outage and catch-up | 18.6 and 25.9 ms | 23.6 and 29.2 ms |
| | Last copy seen behind | 34.5 s | 34.9 s |
| `weir demo --vehicles 1000000` | CPU per write, healthy and triple fault | 224 and 259 µs | 189 and 234 µs |
| | Write p99, healthy and triple fault | 24.6 and 24.3 ms | 23.4 and 20.4 ms |
| | Trees rebuilt during the fault | 7,908 | 11,167 |
| | Last copy seen behind | 45.0 s | 33.0 s |

The outage shows no difference beyond noise. Both of its runs predate read-ahead and were bound by the disk's random
reads, and the `false` run also had the scheduler changes in anti-entropy.md. The two demo runs used one build. Their CPU
figures differ as much in the healthy phase, where the switch does nothing, so they prove no saving.

The difference is in convergence after the triple fault. With `true`, the sick node compared 1.1 million keys to repair
530,000, probably because handoff fills its buckets in hash order while it lists them by time. Once that node had caught up, hints
kept appearing, up to 17,000 at a time, and the other nodes repaired another 200,000 keys in 20 s. The likely cause,
which was not isolated, is that each node that lags under the recovery load causes more writes for the rest.

On these figures the default became `false`. That was wrong: on 120 machines the sick node then missed the 60 s limit twice,
while one with `true` converged in 37 s (scale.md). That is one pair, on different machines, but `true` met the promise in
every run and `false` did not. The default is `true` again.
