# Incremental backups and replication

## Problem

A full backup and its restore together outlast the history's TTL, so there was no recovery from the loss of a site.

## Design

Both read whole states from the [change feed](change-feed.md), and apply them as a restore, which [is an ordinary merge](origins.md). Nodes gained one route and no state.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Cursors of a backup | One beside each partition's file, so resuming and checking did not change. Each partition then scans its nodes' whole logs. | One for the shard, which needs another file layout |
| Parts of a large key | Consecutive entries | All entries of a key, as before. An increment repeats keys, and a later value would have been dropped. |
| Keys without a TTL first | Two passes over the files | Separate files, which older backups lack |
| The first copy of a standby | Its pages alternate with the feed's | Copying first, after which a long copy's cursor has expired |
| An expired cursor | A full copy, whose markers carry the deletes | Comparing the clusters' trees, whose stamps differ |
| Progress and metrics | Files in a local directory | A key in the standby, which the reverse link would replicate |

## Results

Two clusters of three small nodes ran `weir bench` at 2,000 writes/s, on an overloaded machine. The link and one node of each cluster were then killed and restarted.
After `replication wait`, both had 46,802 keys. After a load on the standby and the reverse link, both had 53,469, and neither link sent further keys.
Sixteen keys differed. Those examined differed only in the timestamp of a write that its client had retried.

In a second run at 1,000 writes/s, no key differed.

Two clusters of three nodes and 256 partitions ran on loopback at 3,000 writes/s, with a load of 65 on 32 cores. The lag of `replication status` had a p50 of 493 ms and a p99 of 876 ms.
It includes up to 200 ms of pacing and saving. With one copied page for each page of the feed, and a load of 120, the first copy had not ended after a minute, so the copy now gets half of the time.
A standby takes one request and two syncs for each partition of a page, which probably limits its rate.

An increment of 182,231 entries took 17.8 s, and a full backup of the same 142,902 keys 5.6 s.

## Starting while a node is down

The link read both layouts from one node each, and exited if either was down. It now saves the members with its progress, takes lists of seeds, and waits for a cluster that does not answer.
A saved address counts only with the saved cluster id. `StandbyTest.linkStartsWhileItsSeedsAreDown` and `benchmarks/run failover` cover it.
The layout also lists cooled replicas last, because the link would otherwise try a paused node again each minute. That change was not measured.

## Lag at a distance

`benchmarks/run standby-lag --duration-factor 0.5` at `1f90f2c5`, on 32 cores: two clusters of 6 nodes, the primary in the triple fault. The test kernel had no `netem`, so a relay delays each direction by 40 ms.
It has no loss and no congestion window. A probe writes about 25 keys a second and reads the standby every 20 ms.

| Writes/s | Steal | Probe's lag p50, p99, maximum, ms | Reported lag p50, p99, ms | Primary's write p99, ms |
|---|---|---|---|---|
| 8,000 | 0% | 129, 197, 280 | 278, 375 | 7.6 |
| 20,000 | 0% | 154, 360, 413 | 345, 22,405 | 18.2 |
| 20,000 | 26 to 36% | Over 15,000 | 59,646, 74,605 | 115 |

The earlier 876 ms was the reported lag, which is that of the slowest of 8 streams plus the interval of the progress file.
The 22 s were not traced. By reading, a page is caught up only if two replicas that count have listed everything, while one replica is cooled and another has just resumed.
A run with small JVMs at 6,000 writes/s on 16 shared cores overloaded the primary too, and the link fell a minute behind.

In the run with steal time, the six busiest processes took 1.2 to 1.45 CPUs each, and were the standby's nodes by their order of start. The primary's took about 0.8.
So the standby saturates first. None of these was built:

| Change | Expected gain, calculated |
|---|---|
| One restore request for each node, instead of each partition | 2,560 requests/s of about 10 keys become 480. Each costs three replicas a scheduler step and a JSON encoding of the clock. |
| Recording an import a second ahead | A replica syncs its clock file once a second, instead of before each page. |
| Reading the next page while this one is applied | A stream's cycle is the longer of the two, instead of their sum. |
| Dropping states that the stream has just sent | A third fewer keys in the triple fault, by the feed's share of repeats. |

## Failover and failback

`benchmarks/run failover` kills the link and the nodes of its `--host` and `--target`, restarts only the link, runs `replication wait` under load, and then kills the link and the whole source. It repeats that in reverse.
Eight writers record their overwrites and deletes. `weir bench` loads the primary alone, and its keys are checked only there.

| Run | Failover: covered keys, lost, wait | Failback | Both clusters at the end |
|---|---|---|---|
| 6 nodes each, 10,000 writes/s | 7,563, 0, 1.6 s | 14,321, 0, 1.1 s | 14,925, 0 |
| 3 small nodes each, 300 writes/s, overloaded host | 638, 0, 6.3 s | 6,045, 0, 12.5 s | 8,644, 0 |

The first attempt failed in the script, which killed the reverse link's only seed before that link had ever reached it.
