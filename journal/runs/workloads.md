# Workloads

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

Figures beside the [main job](performance.md). Each comes from 3 nodes and their load on loopback, in one VM with 8 AMD EPYC
cores, JDK 25 and one disk. A node has 2 cores and a value 1 KB, unless stated otherwise. CPU is the sum over the nodes.
The same run varies by up to 30%.

```sh
weir cluster start --dir run/workloads --nodes 3 --cpus-per-node 2
WRITES='--workload latest --read-rate 0 --shared-share 0 --duplicate-share 0 --reorder-share 0 --skip-read-back'
```

## Overload

Three runs with 1 core for each node and 5 for the generator:

```sh
taskset -c 3-7 weir bench $WRITES --concurrency 4096 --phase warmup:25,healthy:10
taskset -c 3-7 weir bench $WRITES --threads 3 --client-threads 2 --phase warmup:10:20000,overload:15:700000,after:12:20000
```

| Peak writes/s | Accepted/s of 700,000 | Share of the peak | Other answers | Slowest reply | Last miss after the overload |
|---|---|---|---|---|---|
| 54,453 | 81,279 | 149% | All `OVERLOADED` | 1.14 s | Within 1 s |
| 72,503 | 67,733 | 93% | All `OVERLOADED` | 1.33 s | Within 1 s |
| 64,286 | 72,195 | 112% | All `OVERLOADED` | 1.16 s | Within 1 s |

The closed loop leaves the nodes 5 to 9% idle, so it understates the peak. Against the best of the three peaks, the worst run has 93%.

### Plain RESP clients

A plain RESP client has no send window, so the node must read what it refuses. `benchmarks/flood` connects to one node. Each
connection sends a pipeline of writes to new keys, waits for all replies and sends the next at once. A reply's time counts from the
first byte of its pipeline.

```sh
taskset -c 6,7 benchmarks/flood 127.0.0.1:7400 50x32:25 50x32:8 1000x256:12 50x32:8 200x1000:12 50x32:8 \
  9000x32:12 50x32:8 1000x256:12 50x32:8 2000x512:12 50x32:8      # CONNECTIONSxDEPTH:SECONDS
taskset -c 6,7 benchmarks/flood 127.0.0.1:7400 --value-size 1024 50x32:6 1000x256:12 2000x512:12
```

Three runs, before `c069cf2` gave client input more time in a long loop pass, which [may lower](../promise-check.md#the-input-budget-under-overload) the goodput at 2,000 × 512. The peak of a row is the mean of the 50 × 32 phases before and after it, or for 1 KB the one before. Those phases vary by a
factor of 2 from minute to minute, so a share can exceed 100%.

| Connections × pipeline | Value | Accepted/s | Share of the peak | Refused/s | Slowest reply, s |
|---|---|---|---|---|---|
| 50 × 32 | 1 B | 45,000 to 100,000 | | 0 | 0.10; 0.61 on a cold cluster |
| 200 × 1,000 | 1 B | 73,000 to 86,000 | 93, 105, 116% | 170,000 | 0.99, 1.00, 1.07 |
| 9,000 × 32 | 1 B | 46,000 to 75,000 | **71**, **76**, 102% | 280,000 | 0.93, 0.94, 0.96 |
| 1,000 × 256, the node's first burst | 1 B | 48,000 to 93,000 | **81**, **82**, 131% | 240,000 | 1.00, 1.04, 1.09 |
| 1,000 × 256, later | 1 B | 68,000 to 81,000 | **86**, 107, 121% | 240,000 | 0.87, 0.88, 0.91 |
| 2,000 × 512 | 1 B | 48,000 to 77,000 | **70**, **81**, **89**% | 1,130,000 | 0.99, 1.02, 1.16 |
| 2,000 × 512, as a new cluster's first load | 1 B | 34,000 to 68,000 | | 1,120,000 | 1.18, 1.24, 1.41 |
| 1,000 × 256 | 1 KB | 26,000 to 52,000 | **48**, **58**, **61**% | 240,000 | 0.96, 1.06, **2.10** |
| 2,000 × 512 | 1 KB | 20,000 to 34,000 | **24**, **26**, **62**% | 340,000 to 730,000 | **2.7**, **2.8**, **6.0** |

Figures in bold miss the targets of 90% and 2 s. Every other answer was `OVERLOADED`, and no reply in the 50 × 32 phase after a
flood took over 0.08 s. With the other two nodes frozen for 4 s during a flood, the slowest reply took 1.65 to 1.79 s at 200 × 1,000
(three runs) and 1.61 s at 2,000 × 512 (one run). The node's RSS stayed under 1.7 GiB.

These clients retry at once, so the node refuses everything that is outstanding about every 0.85 s. That sets two limits:

- Goodput: a refusal takes about 0.2 µs of the event loop, socket calls included, and a write 9 to 16 µs. With a million requests
  outstanding, refusals take about a fifth of the loop.
- Latency: every outstanding byte has to be read. The node and this generator moved at most 0.8 GB/s, and the last row has 1.1 GB outstanding.
  The generator's one thread is 91% busy in that row, so the node's own limit may be higher.

## Faults under load

Four runs of `weir bench $WRITES --rate 50000`, which is 54 to 74% of the peak. Every write was accepted.

| Phase | p99.9 ms |
|---|---|
| Healthy | 20, 28, 29, 38 |
| One node frozen, 7 s | 47, 57, **162**, **167** |
| It resumes, 13 s | 38, 40, 42, 53 |
| One node killed, 7 s | 43, 48, 93, **123** |
| It rejoins with a cold JVM, 25 s | 57, 71, 85, 86 |

The runs in bold miss the target of 100 ms. In three runs with a timeline, the second in which the fault began had a p99.9 of 53 to
73 ms, and the longer delays came later. With two nodes left, a write waits for every delay of either. In one profiled miss, these were
pauses of 30 to 40 ms in the nodes, for a ring change, compilation and garbage collection.

A cold cluster accepts all of 10,000 writes/s from its first second, in which replies take up to 0.9 s. With 1 core for each
node it refuses up to 1.5% of 5,000 writes/s in its first 10 s.

## Java client

Two runs each, of 8 to 20 s.

| Load | `weir bench` options | Per second | p99 ms | CPU µs per write |
|---|---|---|---|---|
| `KV.MGET` of 20 keys, beside 10,000 writes/s | `--read-rate 10000 --single-read-share 0` | 10,000 keys | 17.5, 18.1 | 150, 142 |
| The same, 10 times the reads | `--read-rate 100000 --single-read-share 0` | 100,000 keys | 34, 36 | 246, 237 |
| Single reads, beside 10,000 writes/s | `--read-rate 10000 --single-read-share 1` | 10,000 | 14.4, 14.1 | 152, 153 |
| Several writers, contexts and deletes | `--shared-share 1 --rate 5000 --read-rate 0` | 5,000 | 16, 16 | 222, 226 |
| 100 B | `$WRITES --value-size 100 --concurrency 4096` | 113,658; 100,714 | 75, 71 | 31, 29 |
| 1 KB | `$WRITES --concurrency 4096` | 84,076; 68,277 | 100, 175 | 45, 47 |
| 64 KiB | `$WRITES --value-size 65536 --vehicles 1000 --concurrency 64` | 6,877; 6,612 | 27, 32 | 509, 476 |
| 1 MiB | `$WRITES --value-size 1048576 --vehicles 100 --concurrency 16` | 426, 339 | 93, 105 | 8,152; 10,373 |
| One key | `$WRITES --vehicles 1 --concurrency 1024` | 81,276; 82,689 | 47, 25 | 27, 28 |
| New keys in one partition | The same, with `history --ttl 30` for `latest` | 102,236; 71,894 | 27, 32 | 33, 47 |

## Stock clients

Two runs each, all through one node: `redis-benchmark -p 7400 -r 100000 OPTIONS COMMAND`. Writes are
`KV.PUT n__rand_int__:__rand_int__ VALUE TTL 30`. The values that are read have left the cache of recent writes.

| Command | Options | Per second | p99 ms | CPU µs each |
|---|---|---|---|---|
| `KV.PUT` | `-c 1` | 672; 1,208 | 3.1, 2.2 | |
| | `-c 50` | 17,395; 14,747 | 5.7, 9.0 | 124, 179 |
| | `-c 50 -P 32` | 53,362; 53,319 | 35, 41 | 52, 62 |
| | `-c 9990` | 25,419; 21,019 | 510, 523 | 127, 124 |
| `KV.DEL` with a writer | `-c 50 -P 32` | 94,832; 78,278 | 27, 30 | 28, 31 |
| `KV.GET`, one run | `-c 1` | 1,406 | 1.7 | |
| | `-c 50` | 17,360 | 6.7 | 142 |
| | `-c 50 -P 32` | 22,030 | 112 | 106 |
| `KV.GET` of one key, one run | `-c 50 -P 32` | 104,239 | 29 | 14 |
| HTTP `PUT` | `wrk -t2 -c256` | 22,348; 20,858 | 22, 24 | 113, 98 |
| HTTP `GET`, one run | `wrk -t2 -c64` | 18,561 | 10 | 139 |

Reads of uncached values are bound by the disk: each takes a direct read on two replicas.
