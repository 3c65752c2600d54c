# Storage runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Measurements

One store on 2 cores of an AMD EPYC VM with a virtio disk and ext4, JDK 25 and the launcher's JVM options.
Keys are 16 bytes and values 1,024. CPU time covers all threads, their kernel time, JIT compilation and the load
generator. Saturated runs keep 1,024 writes in flight.

| Load | Runs | Writes/s | CPU µs per write | p99 ms | RSS GiB |
|---|---|---|---|---|---|
| Saturated, 100,000 keys | 3 | 315,000-338,000 | 3.6-3.8 | 6.6-7.2 | 1.0 |
| Saturated, 1 million keys, uniform | 1 | 147,000 | 9.2 | 16 | 1.3 |
| Saturated, 2 million keys, uniform | 1 | 147,000 | 11.3 | 21 | 1.4 |
| Saturated, new keys with a TTL | 3 | 232,000-243,000 | 6.1-6.4 | 13-14 | 1.4 |
| 10,000/s, 100,000 keys | 1 | 10,000 | 34 | 5.4 | 1.0 |
| 10,000/s, half new keys, 3,333 reads/s | 1 | 10,000 | 53 | 5.4 (reads 2.4) | 1.0 |

The paced rows include the generator's 2,000 timer wake-ups per second, and 5 to 12 µs of JIT compilation.

```sh
bin/weir --help                               # builds the dependency jars
mvn -q -pl weir-storage -am test-compile
taskset -c 2,3 java -Xms640m -Xmx640m -Xmn256m -XX:MaxTenuringThreshold=1 -XX:+AlwaysPreTouch \
  -XX:+UseTransparentHugePages -XX:MaxDirectMemorySize=1152m \
  -cp 'weir-storage/target/test-classes:weir-cli/target/lib/*' dev.weir.storage.StoreBenchmark \
  directory=/tmp/weir-store history_percent=100 warmup_s=15 duration_s=15
```

The other arguments are `hot_keys`, `rate`, `read_rate`, `ttl_s`, `grace_s`, `key_bytes`, `value_bytes`, `window`, `intervals`,
`write_count`, `clock_rate`, `rocksdb_layout` and any `storage.*` setting.

### Against plain RocksDB

`rocksdb_layout=leveled` keeps the values in RocksDB, with a synced WAL, the same group commit and a lookup per write.
It maintains no hash trees and expires nothing. One thread looks up and commits, which limits its rate, so compare
the CPU time. Three alternating runs each, saturated:

| Load | Engine | Writes/s | CPU µs per write | p99 ms | Bytes written per write |
|---|---|---|---|---|---|
| 100,000 keys | Weir | 315,000-338,000 | 3.6-3.8 | 6.6-7.2 | 1,190 |
| | RocksDB | 52,000-54,000 | 19.0-20.1 | 29-31 | 1,720 |
| New keys | Weir | 232,000-243,000 | 6.1-6.4 | 13-14 | 1,330 |
| | RocksDB | 57,000-60,000 | 27.8-29.5 | 40-53 | 3,900 |

### History at steady state

One store takes 10,000 new keys a second with 1,024-byte values, for about three TTLs. Live bytes are the unexpired keys and
values, and disk bytes are all files, sampled each second. These are single runs on a busy 32-core VM, with `history_percent=100
key_bytes=0 rate=10000 ttl_s=480 warmup_s=600 duration_s=360 intervals=2` for the last column. They have no grace period, which
stands for a TTL of hours or more.

| TTL, s | 200 | 480 |
|---|---|---|
| Live GiB | 2.0 | 4.7 |
| RSS, GiB | 1.3 | 1.4 |
| Mean disk bytes per live byte | 1.60 | 1.37 |
| Peak disk bytes per live byte | 1.74 | 1.43 |
| Bytes written per write | 1,410 | 1,530 |
| Stored keys per live key | 1.15 | 1.12 |

### Data growth

These runs have an uncompressed index. They use small values, because the test disk has 24 GB. A cgroup limits memory, and each start finds none of
the store's files in the page cache. The VM's host may cache them, so cold reads can be slower elsewhere.

**The store alone**, at 10,000 new keys and 100 random reads a second, while as many keys expire. It was filled with
`history_percent=100 clock_rate=10000 ttl_s=<keys ÷ 10,000> write_count=<1.14 × keys>`, and restarted with
`rate=10000 read_rate=100` in place of `write_count`. Ranges are over 64 s intervals of one run, after the first.

| Live keys | 2 million | 20 million | 100 million |
|---|---|---|---|
| Key and value bytes | 16, 64 | 16, 64 | 8, 0 |
| Memory limit; index, GiB | 1.9; 0.4 | 1.9; 2.2 | 3.0; 9.0 |
| CPU µs per write, mean and range | 48 (42-54) | 62 (51-70) | 61 (35-104) |
| RSS, GiB | 1.4 | 1.5 | 1.7 |
| Write p99, ms | 6.3-13 | 6.6-8.7 | 3.5-8.0 |
| Read p50; p99, ms | 0.6; 3.3-5.1 | 1.3; 6.0-7.2 | 1.2; 2.1-8.2 |
| Bytes read; written per write | 380; 690 | 1,890; 1,450 | 1,690; 1,180 |
| Bytes on disk per live key | 320-410 | 230-320 | 120-140 |
| JVM start to first sync, s | 3.6, 3.9 | 2.8, 3.9 | 2.8, 4.0 |
| Saturated while keys expire, writes/s | 106,000-153,000 | 132,000-158,000 | 110,000-146,000 |

The last column is from another VM of the same kind, and its intervals include no full compaction.

**Three nodes** on one VM, each with 2 cores and 1.9 GiB, under `weir bench --workload history --rate 10000
--value-size 32`. One run at each size:

| Keys per node | 2 million | 20 million |
|---|---|---|
| CPU µs per write, 3 copies, in two 30 s intervals from 50 s after a restart | 227, 194 | 222, 215 |
| RSS, GiB | 1.2 | 1.2 |
| Process start to first acknowledged write, after `SIGKILL`, s | 3.2, 5.2, 5.7 | 3.6, 4.9, 5.6 |
| Cold `KV.GET` p50; p99, ms | 1.8; 7.6 | 1.2; 6.2 |
| Repair of 200,000 missed keys: seconds; CPU-seconds of all nodes | 3.4; 12.1 | 3.1; 10.0 |

At 20 million keys, those intervals include a large compaction but no collection scan, which was not due yet.

**Extrapolated, not measured:** 250 million keys of 1 KB on a node, at 10,000 writes/s.

| Measure | Estimate | Basis |
|---|---|---|
| Disk | 320 GB of segments, 18 GB of index, and as much again free for its compaction | [History at steady state](#history-at-steady-state) |
| RSS | 2.2-2.5 GiB | The 100 million run, plus RocksDB's Bloom filters |
| CPU per write | About 1.5 times that at 2 million keys | A scan visits 8 to 16 rows per collected key at any size; compaction grows with the logarithm of the size |
| Disk traffic | Up to 30 MB/s written and 25 MB/s read, nearly all sequential | The log, and the index traffic above |
| Restart | About 1 s longer | 0.5 GB of Bloom filters to read |

### Restart time

One of three nodes, on 2 cores of an otherwise idle 32-core AMD EPYC VM with JDK 25, no memory limit and no client load. It had
19.1 million keys with 32-byte values, about 200,000 writes in its log tail, and none of the store's files in the page cache.
The time runs from the launcher's start after `SIGKILL` to the first `KV.PUT` that the node acknowledges.

| `WEIR_JAVA_OPTS` | Runs | Seconds | CPU-seconds |
|---|---|---|---|
| None | 6 | 3.2-4.3 | 5.8-7.7 |
| An [ahead-of-time cache](../../docs/deployment.md#the-ahead-of-time-cache), from a run without faults | 3 | 2.4-2.8 | 4.3-5.2 |
