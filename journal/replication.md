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
