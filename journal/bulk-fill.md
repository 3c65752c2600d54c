# Filling a node

## Problem

The release filled an emptied node at under 20 MB/s under the fleet's load, with a write p99 of about 60 ms. The targets were 70 MB/s under load,
140 MB/s idle, and three times the release's rate with a lower p99. **The p99 is lower, but all three rates are missed.**

## Method

Twelve 2-core, 8 GiB AMD EPYC VMs in three zones, two 4-core generators, JDK 25. The hosts stole 0.03 to 0.25 cores from the target. The release
loaded 12.06 million 1 KB history keys per node: 16 GB, 94,000 keys per partition, with TTLs of 4 to 8.5 hours. A copy was migrated to format 2, and
both formats shared their value files by hard links. Each final run restored its format's directories.

One node was down for 37 s, while the load rose to 40,000 mixed Zipf writes and 4,000 reads a second, and then started empty. Each build had its own
ahead-of-time cache and its own client, so the p99 includes the gain of direct requests. MB/s counts repaired value bytes. The watermark was stalled
in both formats, so recent writes and the loaded data were compared by time too.

## Result

The window is 10 to 100 s after the process start. Pairs of p99 values are the two generators'. The last column is 5 to 20 s after the load ended.

| Run, in order | MB/s | Write p99 ms | Read p99 ms | MB/s after the load |
|---|---|---|---|---|
| Release 1 | 18.7 | 56, 61 | 108, 127 | 49 |
| `5caf8d0` 1 | 36.6 | 17, 25 | 40, 50 | 41 |
| Release 2 | 17.3 | 61, 63 | 126, 134 | 43 |
| `5caf8d0` 2 | 34.8 | 20, 23 | 31, 36 | 47 |
| Release 3 | 17.6 | 57, 62 | 126, 132 | 37 |
| `5caf8d0` 3 | 30.1 | 35, 34 | 47, 152 | |

The last run continued under load, and ended after 7 minutes: 12.57 GB at 30 MB/s. Its later phases had a write p99 of 18 to 33 ms, and the
healthy minute after it 12 and 16 ms, so a fill still raises the p99. An idle fill took 233 s, at 53 MB/s. The release made no complete fill.
During the idle fill the cluster listed each key twice, probably for the peers' watermark syncs, which a filling node has refused since. That was not measured again.

In runs 2 and 3 of the new build, 4% and 1% of one generator's reads failed until the empty node had started. The likely cause is the setup: the directories
were saved while that node was down, so another node that started late had copies that did not count yet. That was not confirmed.

**Checks.** `weir repair verify` passed after both complete fills. After the idle one the node had exactly its original 12,057,543 keys.
All three copies of 1 million of the loaded keys, the first 100,000 of each of the ten loading runs, were then read and were right.
The same check after the loaded fill, on far more keys, did not finish in 2 minutes and gave no verdict.

**A joining node**, one run each and not alternating: the release gained 8,000 keys/s under the mixed load and 14,000 idle. An earlier build of
this change gained 30,000 under overwrites and 56,000 idle, while its rate guarantee varied as in the last row of the table of changes.

## Roofline

| Resource | Measured | Limit for one fill |
|---|---|---|
| Target's disk, direct writes of 1 MiB | 1.3 to 2.8 GB/s for 800 MiB, probably into a host cache | None here. At 200 MB/s: 85 MB/s written twice, 145 written once |
| Source's disk, direct reads | 70 to 200 µs each, and 25 to 30 µs of CPU | 8 sources with half a spare core each: 140 MB/s |
| Network, 8 senders at full speed | 321 MB/s, 3.8 µs of the receiver's CPU per KB | 321 MB/s |
| Network, one sender paced at 70 MB/s, to a 4-core VM | 13 µs of the receiver's CPU per KB | 150 MB/s on 2 cores |
| Target's CPU | About 1.7 usable cores, of which the fleet's load takes 0.7 to 0.8 | The targets leave 13 µs per key under load, and 12 idle |

The target's CPU is the limit. The network's tunnels alone take about 10 µs per key during a fill, and Weir about 19:

| Target, idle, at about 50,000 keys/s | µs per key |
|---|---|
| Event loop: state cache, tree, metadata record | 4.0 |
| Event loop: comparison with the local states | 1.4 |
| Event loop: decoding | 0.9 |
| Event loop: checksum and copy of the value | 0.8 |
| Event loop: completions, sockets, peers' listings and the rest | 5 |
| Checkpoints | 2.7 |
| Index compaction | 2.3 |
| Log and value threads | 2.6 |
| Index lookups | 1.6 |
| Garbage collector | 1.0 |

The profile is flat, and its sum is above 19 because the profiler slowed the fill. The event loop was runnable 93% of the time and ran 55%: the tunnels
and the store's threads preempted it 1,900 times a second, although 0.2 to 0.4 cores were idle.

A source spends about 25 µs per key in the direct read, 5 in the index scan and 5 on its event loop.

## Each change

The switches changed every 5 s within one fill, so each row has five windows under overwrites and three idle. **Single windows ranged from 8 to 45 MB/s under
load, so differences below about 15% are noise.**

| Variant | Loaded MB/s | Idle MB/s | Other effect | Kept |
|---|---|---|---|---|
| All changes up to then | 28 | 50 | 72 MB/s written when idle | |
| Without `BulkWrites` | 33 | 48 | 121 MB/s written when idle | Yes, for slower disks |
| Without values in the listing | 26 | 41 | A loaded source's index threads take 0.06 cores, not 0.02 | Yes |
| Windows that ignore the store's backlog | 29 | 52 | None measured | Yes: it bounds the heap with many sources |
| Background work in place of the batching sleep | 30 | 52 | | No |
| Background slices of 5 ms | 31 | 46 | | No |
| 12 MiB of running steps, not 4 | 27 | 48 | | No |
| Join, with no guaranteed rate; with 96 MiB/s | 30; 42 received | | Median second's p99 18 and 22; 22 and 23 ms | No guarantee |

- **The exchange was the largest waste, and I had not expected it.** Peers listed the filling node's partial buckets, and each listing walked all its
  unflushed keys: about a third of its background time. Both sides also repeated all differing buckets every second. Ending the listings raised the
  rate from 18 to about 35 MB/s, between runs that also differed in their setup and in cheaper encoding. Skipping the repeated buckets was not measured alone.
  My first fix compared the peer's complete time with its own watermark, which is 0 on an empty node, and did nothing.
- **All peers at once** came with the per-partition state machine. With it alone, one run had 22,000 keys/s under load and 53,000 idle. The first run with
  my data path had 12,000 and 34,000, while three other nodes compacted their migrated indexes.
- **Coalesced reads** were not measured: these sources stored a partition's values about 128 KB apart. They apply to a source that was itself filled in key order.
  Checksums on the reader threads, one task per background completion and the prefetched batch were not measured alone either.
- A lifetime class first needed 32 KiB of a batch to bypass the log. The cleaner then read 2.6 GB during one fill, probably for cold values without a TTL
  that had stayed in the log, and its backlog throttled the fill. The threshold is 8 KiB now.

The longest background task applies 200 keys, which is 0.8 ms by the profile. Task durations were not measured directly.

## Durability of values outside the log

Values are synced in value segments before their deltas are logged or indexed, so a client's duplicate never rests on an unsynced value. A
`VALUE_SEGMENT` record gives the replay each segment's length. A segment is pinned until its deltas are logged, and then kept until a checkpoint
covers them; otherwise its expiry would look like data loss. `BulkWritesTest` passed 150 rounds of random power losses, and fails if either the wait for the
sync, or the pins and the retention, are removed.

A listed state can be older than a move of its value, whose freed segment would make a live value look expired. `loadListedValues` looks such a page up again.

## Not built

- **Scanning segments.** A target needs an eighth of each source's log, which is cheap to read. But value frames carry no causal state, so each needs a
  random index lookup, which is a disk read at 250 million keys. The sources were not the limit either, which also rules out per-partition segments.
- **Ingesting sorted index files off the event loop.** By the profile it would leave about 7 of the 19 µs, or roughly 50 MB/s under load and 100 idle on these VMs.
  It is the next step. A client write between the check for absence and the ingestion must then be merged afterwards, in the tree and in the replay too.
