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
| The cursor has a *resolved* stamp: the least watermark at a poll that read all logs to their ends. Fills of single writes below it are skipped. | All replicas held those writes, and two had listed them. Other states may result from a collected delete. |
| An unknown position jumps to the log's end, and records a *gap* until the resolved stamp passes it. With two gaps in a partition, one log is read again from the resolved stamp. | Two complete logs see every `OK` write. If neither log reaches back that far, the cursor has expired. |

## Simulation

Seeds from 900,000,000 add two consumers, one of which pauses for up to 40 s. The oracle checks each entry as a quorum read, each caught-up page against all earlier `OK` writes,
and the final state against a read. The first version of the last check failed 2 of 250 and then 2 of 900 seeds, none by a missed entry.
In two, quorum reads still hid a restarted sequence. In two, a value was about to expire. No state changes in either case, so the feed cannot report them.

It also cannot report that an unacknowledged write was lost with its only disk: the other nodes never had it, so their history equals one without that write.
Delivering only states that two copies hold would close this, but would delay an `OK` write whose second replica has died.

## Measurements

