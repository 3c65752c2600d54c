# Two keys in one write

## Problem

A report is history and the latest state of its vehicle. As two writes, it sent its value twice, and paid twice for admission, the quorum and the replies. The sizing guide counted one write.

## Options

| Option | Result |
|---|---|
| The client sends two records in one frame | Not built. It saves only the value's bytes. Each key still needs its own quorum state, and a coordinator's path gains nothing. |
| One request, which a replica turns into two records of one batch | Chosen. The store, repair, the feed and backups see two ordinary keys. |
| One log frame that both keys refer to | Not built. The two lifetimes differ, and a flush moves history to a run, so the cleaner would need reference counts. With [compressed values in the log](compress-once.md), the second copy is about 280 bytes. |
| An atomic pair, in which one key's refusal stops the other | Not built. A key that is not cached is logged before its lookup, so the pair would have to wait for a lookup before its commit. |

The second delta has the dot and the times of the first, without the TTL. It therefore equals a separate put of that value, and needs no new rule in the join.

## What a replica answers

It answers for the first key, provided that the latest key durably has the value or a write that replaces it. Otherwise it answers with the latest key's failure. So every reply that counts as a copy counts for both keys, and neither the coordinator's quorum nor the client's changed.

- A limit can refuse the latest key after the first is stored. The coordinator then counts a possible copy, so that it never says that nothing is stored.
- If the first key is superseded, the latest key can still take the value. The manual says so.
- A latest key that refuses the value keeps no entry for it, as after a separate put that got `SUPERSEDED`.
- Both records share one sync, except when a segment ends between them. The reply waits for both.

On a RESP connection, the write holds its position on both keys, so a pipelined read of the latest key waits for it. Ordering by hash tag would have been simpler, but would make all reads of a tag wait for its writes.

## Checks

The random simulation gives each such write to the oracles of both keys. The first run failed at once, because the oracle took an `OK` behind a higher sequence as proof that this sequence's period had ended. That does not hold for a latest key, and only that inference is turned off for it.
Latest keys get no writes with a TTL there; `LatestKeyTest` has that case.

2,300 further seeds passed, with 74,000 acknowledged reports. Planted errors:

| Error | Failed seeds of 40 |
|---|---|
| A fallback drops the latest key | 16 |
| The latest key keeps the TTL | 27 |

The changed seeds also hit [ME-91](bugs/ME-91.md), whose empty-disk case was then fixed.

## Cost

`weir bench --payload json --rate 10000 --vehicles 100000`, with 3 nodes on 6 cores and JDK 25. The figures are the nodes' CPU time per acknowledged write, in µs.

| Method | `history` | `reports` | Ratio |
|---|---|---|---|
| One cluster, alternating phases of 14 s | 153, 134, 116 | 183, 141, 140 | 1.20, 1.05, 1.20 |
| Two clusters at once on 12 cores, with checkpoints of 128 MiB; three phases of 25 s after 90 s | 155, 167, 168 | 253, 239, 266 | 1.63, 1.43, 1.58 |

**The target of 1.3 is not shown.** The alternating phases flatter the ratio: the compilers were still busy, and one phase's checkpoints ran in the next. The second method includes each cluster's own background work. It is too harsh: small checkpoints write each status's index row more often, and the `reports` cluster was short of CPU time and refused up to 2% of its writes.
A long run with default settings on an idle machine must decide. What remains per latest key is a state change, a tree update, a change-log entry, an index row per checkpoint and the cleaning of its old value.

The client sent 932 bytes per history write, and 960 per report.
The ratio at saturation was not measured. It must be higher, since the fixed costs per pass and commit then no longer count.
