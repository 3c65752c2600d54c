# Change feed

## Problem

A live map of the fleet had to poll every key. A consumer needs each acknowledged write, or a state that replaces it, at least once,
and must end with what `KV.GET` returns. It may never delay a write or retain data.

## Options

| Source | Outcome, by reasoning only |
|---|---|
| The write-time index, up to the watermark | Rejected. Late and repaired writes land behind the reader, and the watermark stops while a replica is down. |
| The commit log | Rejected. It has refused deltas and lacks bulk values, and its segments are freed once history is in [sorted runs](sorted-runs.md). |
| The runs | Rejected. They are in key order, and hold only new history. |
| A list for each partition | Rejected. A cursor would have 768 components at 256 partitions, and each write would touch another buffer. |
| One log of changed keys on each node, with a vector cursor | Chosen. |

## The log

A write copies 16 bytes and its key into a block. Another thread compresses full blocks, and only a checkpoint syncs them. The replay lists the later changes again, so no commit waits for the log.
A position names its process, so one beyond a crash or a rollback continues at the next process's first block. It also has a checksum of that process's earlier entries, because a memory snapshot repeats offsets.
The retention counts uptime, so no wall clock and no outage expires a cursor.

## Reading

A page takes two round trips to each owner: one lists keys, and one reads their states. A third fetches values that their sender lacked.
The listings are merged by stamp, so the three entries of a write usually fall in one page.

- A node's position passes an entry only if that node was in the read. A plain quorum read looks sufficient, since the replicas that lack the write list it later.
  It is not if one of them is then replaced by a target that has listed it already, and the other loses its disk.
- A read waits until its states are durable. Otherwise a crash would remove a delivered write without a later entry.
- Nodes keep no session. A cache of delivered states would suppress duplicates, but not the reads that find them.

## Transfers and lost disks

The first design made a new replica complete once an old one had synced from it. That needed a new protocol, and was not built.
Instead every node lists everything that it stores, also hints and fills, so each component is complete by itself, whoever owns the partition.
Two rules keep a refill from delivering the whole partition again:

| Rule | Reason |
|---|---|
| The cursor has a *resolved* stamp: the least watermark at a poll that read all logs, or two complete ones of each partition, to their ends. Fills of single writes below it are skipped. | All replicas held those writes, and two had listed them. Other states may result from a collected delete. |
| An unknown position jumps to the log's end, and records a *gap* until the resolved stamp passes it. With two gaps in a partition, one log is read again from the resolved stamp. | Two complete logs see every `OK` write. If neither log reaches back that far, the cursor has expired. |

## Simulation

Seeds from 900,000,000 add two consumers, one of which pauses for up to 40 s. The oracle checks each entry as a quorum read, each caught-up page against all earlier `OK` writes,
and the final state against a read. The first version of the last check failed 2 of 250 and then 2 of 900 seeds, none by a missed entry.
In two, quorum reads still hid a restarted sequence. In two, a value was about to expire. No state changes in either case, so the feed cannot report them.

It also cannot report that an unacknowledged write was lost with its only disk: the other nodes never had it, so their history equals one without that write.
Delivering only states that two copies hold would close this, but would delay an `OK` write whose second replica has died.
Since [FE-14](bugs/FE-14.md), the feed writes such a state back first, and entries have their expiry times.

## Measurements

`benchmarks/run change-feed --duration-factor 0.5` at `f5b2a37d`, on an idle 32-core machine: 6 nodes in the triple fault, 20,000 writes/s of JSON, and 4 consumers of all keys.
Each pair is before and with the consumers. The third run had a profiler, which spoiled its baseline. No run missed a write.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Lag p50 and p99, ms | 33, 64 | 33, 64 | 34, 71 |
| Write p99, ms | 8.5, 9.5 | 8.0, 9.2 | 57, 10.1 |
| Server CPU per write, µs | 179, 199 | 179, 200 | 227, 212 |
| Of that, event loop | 90, 114 | 96, 120 | 106, 119 |
| Of that, compilers | 38, 22 | 33, 24 | 74, 32 |
| Repeated entries per new value | 0.61 | 0.58 | 0.59 |

The compilers' share was still falling, so the difference understates the cost. The repeats probably come from the slow node, which lists half of all keys late. Polling was not measured for comparison.

Without a consumer, an append took 42 to 62 ns in a loop with hot caches, or 0.1% of a write of three copies. That excludes the compression, and no whole node was compared. The log took about 10 bytes per change.

**The feed collapsed on an overloaded host**, with a load of 130 on 32 cores: pages of 1,000 keys timed out and were repeated, and replies later than a fixed 60 ms were discarded, so their keys came again.
The wait now grows with the other replies' time, and the page limit halves after a timeout. In one run that halved it after every slow page, 14 readers of three small nodes
still fell 100 s behind, and `weir bench` ended before its consumer had caught up. Neither change was measured alone. A consumer behind a checkpoint reads each key from the runs of all three replicas, which is the cost to cut next.

**Departed consumers kept polling.** An independent tester (a model) closed 300 blocked connections, and the node refused the feed for a minute. A closed socket looks like a half-close, so the end of input now ends the wait.

**Pages shrank to two entries** for keys with 30 writers, which another tester (a model) found. A store read ends at its metadata limit, in partition order, but a cursor needs a prefix of each log.
A reply now takes up to 16 store reads, and the first keys of a page that is still truncated are read again. This may also explain part of the collapse above, which was not measured again.

## Costs against the targets

At `1f90f2c5` on the idle machine, a further `change-feed` run had a lag p99 of 58 ms, a write p99 of 7.42 and then 8.26 ms, and 0.54 repeats per value.

`benchmarks/run feed-cpu` alternates three modes on 6 healthy nodes with 20,000 overwrites/s. Polling reads each of 200,000 keys every 10 s, 500 to a `KV.MGET`.
These are medians of three rounds, without the compilers' CPU time.

| | No reader | Feed | Polling | Feed over polling |
|---|---|---|---|---|
| Server CPU per write, µs | 79.2 | 96.5 | 101.5 | 0.77 |
| Write p99, ms | 4.38 | 4.61 | 6.37 | |
| Server CPU per write with 6% steal and a profiler, µs | 123.5 | 157.0 | 174.1 | 0.66 |

**The target of a quarter is missed by design.** Each entry is a read of all three replicas with a signed context, which is the work of a poll. Only the batching differs.
To reach 5.6 µs, one replica would have to send the state with its listing and the others only its hash, with today's read after a mismatch. That also saves a round trip. It was not built.

Without a consumer, the change log had 72 of 6,994 samples of async-profiler outside the compilers, or 1.0%: 17 to append, and 55 to compress and write.
Those 30 s include one scan of the keys. The profile misses the kernel's later write-back, and no node without the log was compared.

### A profile, and two small changes

On a busy machine, the feed had about 21% of the samples of a node with a consumer: 4 to read states, 3 to encode and decode messages, 2.5 to merge copies, 2.2 to write the reply,
1.7 to select and request keys, 1.4 to list them, 1.0 for results and contexts, and 0.8 to advance the cursor. Hashes in place of two states would save only part of the second and third items.
A quarter needs a read of one replica alone, but a quorum must record each read, or a refusal could deny a delivered write.

| Change | Before; after, on one and two nodes |
|---|---|
| `KeyState.merge` returns at once for two copies of one write | The merge of copies had 2.8% of the samples; 0.8 and 1.5% |
| A flag on each read replaces the set of delivered keys | Building the page had 1.0%; 0.4 and 0.7% |
| Both, in one run each of `feed-cpu`, with other changes between them | 34 against 38 µs for polling, or 0.91; 29 against 38, or 0.76 |

The profiles are from separate runs, and the ratio's change is within the range of its earlier runs. The added write p99 was not measured again on an idle machine.

Wrong guess: that most of the cost is per poll. In three rounds, the node with the consumers took 6.4 to 8.3 µs per write more than the other two at the interval of 20 ms,
6.8 to 8.2 at 50 ms, and 3.9 to 4.8 at 100 ms. The interval stays, because a page that is five times larger would also hold the event loop that much longer.

## Faults on real processes

The two examples, with redis-py and ioredis, followed the feed through `weir proxy` while each of three nodes was killed in turn. Both kept receiving during each outage, and ended with all 2,929 acknowledged keys.

`weir bench --feed-consumers 2` ran twice on 4 small nodes at 400 writes/s, with 130 s of faults drawn from kills, reboots, pauses and disk stalls. The script is not in the repository.

| Host | Faults | Request errors | Lag p50 and maximum | Result |
|---|---|---|---|---|
| Load of about 118 | 7 | 23,992 | 122 s, 197 s | **Failed with 9,477 `FEED_GAP`** at the check's timeout |
| Less busy, with `--verify-timeout 300` | 13 | 24 | 38 ms, 4.3 s | No gap |

The second run was to tell a backlog from a gap, but had no backlog. In the first, the printed missing writes were about as old as the highest lag.
Its consumers got only about 150 entries a second, so the collapse on an overloaded host remains.

**The check could not tell a backlog from a gap.** It now reports `FEED_BACKLOG` until a key's consumer has applied a caught-up page that it requested after the load stopped. Both fail promise 1.
An `OK` write that is missing then stays a `FEED_GAP`, even if a later page has it. The former check excused that.

Two generators then ran at once on 4 small nodes, each with 400 writes/s for 100 s, through 4 kills and 4 pauses at a host load of up to 137. Their consumers slept 10 ms per entry.

| `--verify-timeout` | Highest lag | Result |
|---|---|---|
| 5 s | 67 s | 18,240 `FEED_BACKLOG`, and no gap |
| 200 s | 198 s | Caught up, and no gap |

So a backlog reproduces the failure, and consumers that far behind missed nothing. The first run itself cannot be checked again, and this one had no reboots or disk stalls.

## The cost of an indexer

An [indexer](spatial-index.md) may add 15% to the nodes' CPU time. A profile of 6 nodes with 7,000 reports/s and `LATEST`, on an overloaded host, gave it 20% of the samples, and no part above 2.5:
2.5 to project fields, 2.3 for messages, 1.9 to decompress values, 1.9 for the reply, 1.7 to read states, 1.6 to list keys, and the rest in nine smaller parts.

| Change | Gain |
|---|---|
| `FIELDS` finds the extents of tokens itself, in place of Jackson's parser, which decodes every name and number | 4.0 to 4.2 µs, and then 2.3 to 2.4 µs for a report of 1 KB, in three alternating runs of a loop. A test compares what both accept. |
| The indexer polls every 200 ms, and each request goes to a replica of its slots | Not measured alone. See the intervals above. |
| A listing rejects a key by its last byte, before it copies or hashes it | Not measured alone. A history key now costs one table lookup, and no longer counts towards a listing's bytes. |
| The last 64 written and the last 64 read blocks of the log stay in memory, in place of 8 written ones | Reading blocks had 2.1% of the samples with consumers that were behind, and then under 0.2%. The runs had 6 and 4 nodes. |

Stopping the scan of a value at its last selected field would be faster still, but would accept a truncated value as JSON.

Wrong guess: that one shard for each node keeps up. On saturated nodes with a write p99 of 100 ms, four shards delivered about 10,000 of 13,333 changes a second, because each waits for its page of at most 1,000 keys. There are now two for each node.

`NodeCostBenchmark` then ran on 4 nodes with 6,667 reports/s, half of the fleet's rate for each node, on CPUs with 63% steal time. Phases of 10 s alternate, and the compilers are left out.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| CPU per report without and with an indexer, µs | 217, 242 | 175, 243 | 215, 243 |
| Write p99, ms | 57, 69 | 60, 60 | 62, 67 |
| Lag p99, ms | 363 | 311 | 337 |

**The mean is 20% more, which misses the target.** Loading the 66,670 keys took 12 s. The code before these changes was not run in the same setting.
What remains is spread over a quorum read of each key. A large gain needs an entry that one replica sends alone, which would weaken the feed's guarantees.
