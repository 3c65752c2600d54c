# Filling a node

## Problem

The release filled an emptied node at under 20 MB/s under the fleet's load, with a write p99 of about 60 ms. The targets were 70 MB/s under load,
140 MB/s idle, and three times the release's rate with a lower p99. **The p99 is lower, but all three rates are missed.** The first design reached 30 to 37 MB/s
under load and 53 idle. [Storing whole pages](#second-design-whole-pages) reaches 57 to 64 under load, which is 2.9 times the release in alternating runs, and 85 idle.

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

## Second design: whole pages

The VMs were new, of the same size, and the target lost 0.1 to 0.25 cores to its host. The release loaded 12.1 million keys per node and ran first, because its
data migrates only one way. **The runs therefore do not alternate.** Each run's load left expired keys behind, which later fills had to copy:
the last ones stored 17 million keys for 13 GB. The window is 10 to 70 s after the process start. Each row is one run, and keeps the changes above it unless it says otherwise.

| Build | Loaded MB/s | Write p99 ms | Idle MB/s, 10 to 60 s |
|---|---|---|---|
| Release, three runs | 26, 22, 25 | 76, 73; 63, 55; 71, 64 | |
| The first design | 43 | 28, 21 | |
| One store call per page; no merge for an absent key; checkpoints three times as large for repaired keys | 45 | 23, 21 | 75 |
| Values stored in the task that decodes them; background work in place of the batching sleep | 43 | 27, 29 | 76 |
| Filters sized by the source's key count; no write-time rows below its watermark; no rate limit on the target | 53 | 32, 24 | 77 |
| The target cooled down while it fills (reverted) | 72 | 42, 33 | |
| The same build, not cooled | 60 | 18 at one generator | |
| Two long pulls per source; the batching sleep restored | 73 | 35, 21 | |
| The cleaner's backlog does not stop a fill | 63 | 38, 28 | |
| The same build, cooled | 71 | 22, 14 | |

Every row with a p99 over 25 ms, apart from the release, began within a few minutes of a restart of all sources. Runs of nearly equal builds differ by 15%, so **only the sum of the changes is certain**:
2.5 to 3.0 times the release's mean. The event loop's time per key in idle runs fell from about 6.8 to 6.0 and 5.5 µs in the third to fifth rows.

The last build that was not cooled filled the node with 13.05 GB in under 230 s, which is 57 to 59 MB/s, at a p99 of 24 and 19 ms after its first 70 s. The one
complete idle fill, on the fifth row's build, moved 12.7 GB in 150 s. It ran at 94 to 105 MB/s from 70 s on, after the compiler had taken half a core for 25 s.

### Alternating runs

A new data set of 12 million keys and 15 GB per node was saved in both formats, and each run restored it and restarted all servers 47 s before the empty node started.
The window is 10 to 100 s after that start. The new build has all the changes above, without the cool-down.

| Run, in order | MB/s | Write p99 ms | Read p99 ms |
|---|---|---|---|
| Release 1 | 19.9 | 71, 63 | 159, 127 |
| New 1 | 57.7 | 26, 19 | 46, 37 |
| Release 2 | 20.9 | 72, 66 | 152, 159 |
| New 2 | 64.1 | 23, 17 | 40, 35 |
| Release 3 | 20.6 | 72, 67 | 137, 159 |
| New 3 | 57.0 | 26, 28 | 43, 59 |

The ratios are 2.9, 3.1 and 2.8. One to three of a new run's 3.6 million writes got `UNAVAILABLE`, and none of the release's. The last run continued for 120 s at 49 MB/s,
with a write p99 of 23 and 43 ms and a backlog of up to 0.54. It had 11.1 GB and 27 partitions left when the load ended. After it had finished, `weir repair verify` passed.

The migration of these directories took 67 s to over 86 s, with all nodes migrating at once.

### Roofline

| Target, idle, at 100,000 keys/s | Cores |
|---|---|
| Tunnels: about 0.2, and 4 µs per key | 0.57 |
| Event loop, which waits 0.35 more for a core | 0.55 |
| Index compaction, while it runs | 0.20 |
| Checkpoints | 0.10 |
| Log and value threads, compiler, garbage collector | 0.15 |
| Withheld by the host | 0.13 |
| Idle | 0.27 |

At 140 MB/s the tunnels and the host would take about 1 core, which leaves Weir 6.5 µs per key. It uses 9 to 10. The event loop's part is flat:
2.0 µs to log, cache and hash a key, 0.6 to decode it, 0.5 for its value and 0.7 for three probes of the cache's table, which miss the CPU's caches.
Pinning the event loop to either core, or giving it nice -10, changed nothing. A source spends 22 to 28 µs in each direct read.

### What went wrong

- **A complete fill nearly stopped after 150 s**, and then averaged 15 MB/s. The short runs had hidden it. A fill's metadata records almost double the log's garbage, and the fill
  takes the tokens that the cleaner needs. At a backlog of 0.5 the scheduler then held recovery to the routine rate. A filling node now yields only at a backlog of 1,
  and the cleaner gets three turns for each of the collector's. The measured build gave the cleaner every turn, and its backlog stayed under 0.6. That could starve the collector, so the alternating runs have the three turns.
- **Cooling down an emptied node only looked faster.** Its rate includes the new writes, which it then pulls as well. One such fill ended after 220 to 230 s, like the other kind, and a second had not
  ended at 220 s. It is in `55fe3a62`.
- **Growing a filter whenever its partition doubled** still left 0.9 µs per key of rebuild scans, and 0.6 of lookups. The source's key count removed both.
- **Background work in place of the batching sleep** gained nothing again, because the event loop already waits for a core.
- With four long pulls per source, the last 6 partitions took 25 s at a third of the rate. With two, the last 14 took about 12 s.
- Two development builds with the same protocol number and different write frames ran together for 5 s. One misread horizon spread to all nodes, was saved, and made them refuse every write.

### Not built

Ingesting index files that another thread builds would save the log record, the cache entry and the checkpoint's pass, about 2 µs per key after the changes above, and would use the
idle quarter of a core. By the table that is 120 to 130 MB/s once the JVM is warm, so it would miss the idle target too. It also needs a second merge for a client write between
the check for absence and the ingestion. Batching a source's reads with `io_submit` would probably lower the p99 more, but needs native calls.

A joining node and a fill with a slow source were not measured with this design. `PartitionRepairTest` covers the choice of the source.
