# Backup runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Speed

Both commands yield to client writes and to all repair, and get at least `scheduler.floor_bytes_per_second` on each node.

Each row is one run with 1.4 million keys of 1 KB, on 3 nodes of 2 cores that share one 8-core AMD EPYC virtual machine and its
disk. The command shares the other 2 cores with the load generator, and its files are in memory. The load is 10,000 writes/s and
1,000 reads/s, which is the fleet's rate per node; all writes were accepted. Except where noted, the scheduler raised its rate in
larger steps than it now does, so the rates under load may be lower.

| Command | Cluster | Rate | Write p99 before, during, after |
|---|---|---|---|
| `backup`, the first since the data was written | Idle | 38 MB/s | |
| `backup`, repeated | Idle | 79 MB/s | |
| `backup`, repeated | Under load | 47 MB/s | 18, 22, 13 ms |
| `backup`, the first, of 1 million keys, with the current scheduler | Under load | 31 MB/s | 12, 20 ms |
| `restore`, with its check, from 256 to 64 partitions | Idle | 34 MB/s | |
| `restore`, the same | Under load | 15 MB/s | 18, 22, 12 ms |
| `restore --dry-run` | | 410 MB/s | |

```sh
weir cluster start --dir run/backup --nodes 3 --cpus-per-node 2
weir bench --workload latest --vehicles 2000000 --rate 30000 --read-rate 0 --phase r:10:5000,r2:10:15000,load:75
weir bench --workload latest --rate 10000 --phase r:10:3000,warmup:25,before:20,during:30,gap:3,after:20 &
sleep 57; timeout 30 weir backup --dir /dev/shm/backup
```

**Extrapolated, not measured:** 120 nodes with 30 TB on disk hold about 9 TB of distinct data. At the per-node rates under load,
that is 2 hours for a backup and at least 4 for a restore. A backup reads values in key-hash order, so once the data exceeds the page
cache it costs one random disk read per key: 10,000 a second per node at that rate.

## The restore model before and after the fixes of derived dots

Seeds 40,000,000 to 40,029,999 ran on 12269974 and with [those fixes](../bugs/BK-14.md#derived-dots). Each seed ran with one kind of context, alternately.
On 12269974, the first two properties ran with both.

| Property of `RestoreModelTest` | Failed before | Failed after |
|---|---|---|
| `threeClustersRestoreTheBackupsOfAll` | 2 | 0 |
| `writerWithRisingSequenceMovesBetweenClusters` | 1 | 0 |
| `clusterAndItsStandbyContinueAfterAllItsDisksAreRolledBack` ([BK-29](../bugs/BK-29.md)) | 2 | The same 2 |
| `frequentRestartsPassThroughThreeClusters`, seeds 0 to 29,999, from which the fixes were derived | 11 | 0 |
| The other seven of 12269974 | 0 | 0 |
