# Recovery runs of the first release

These runs predate the [repair state machine](../partition-repair.md).

## After a forced removal

Seven virtual machines of 2 cores, linked by tunnels, ran `weir bench --rate 20000 --vehicles 200000`. After 55 s all servers were
killed, and six restarted under that load. The seventh was removed with `--force` about 10 s after the restart, and the benchmark's
convergence check read from the replicas meanwhile.

| Figure | Three runs |
|---|---|
| From the command until all 110 replicas had moved | 36, 48 and 49 s |
| Most transfers open at once; most reported as stalled | 24; 0 |
| Writes refused in the 70 s from 8 s after the restart, while the JVMs were cold | 3.8, 5.0 and 3.4% |

## Speed

A node under load repairs 45,000 to 60,000 keys of 1 KB a second, and the largest backlog measured to converge within 60 s is
2.06 million keys. After a 2-minute outage, overwrites meet the 20 s target and new keys miss it. A 10-minute outage of new keys
leaves 6 million, which **cannot converge in 60 s** at this rate; it was not run.

On [12 separate 2-core machines](scale.md) under full load, a node that missed 1.1 million new keys gains about 35,000 a second
and catches up in 36 to 40 s (`021d53f`). It is short of CPU time, 40% of which goes to that network's tunnels.

Each row is one run of commit `14e5d00`, whose launcher had no inlining option, on JDK 25. Nodes have 2 AMD EPYC cores and take 3,333 writes/s and 333 reads/s each.
Unless noted, four nodes and the generator share one 8-core virtual machine and a disk that does 71,000 random reads a second.

| Fault | Keys repaired | Converged after | Write p99 of the next 30 to 75 s (worst second) |
|---|---|---|---|
| Killed for 2 minutes, overwrites of 133,000 keys | 101,000 | 11 s | 18 ms (28) |
| Killed for 10 minutes, the same overwrites | 118,000 | 16 s | 23 ms (55) |
| Killed for 2 minutes, new keys | 1,290,000 | 48 s | **58 ms** (88) |
| The same on a second machine | 1,280,000 | 31 s | 29 ms (60) |
| Killed for 200 s, new keys, on the second machine | 2,060,000 | 56 s | 49 ms (72) |
| Triple fault for 2 minutes, mixed, on 6 separate machines, with less JVM inlining | 679,000 | 22 s | **53 ms** (75) |

- A restarted node listens after 5 to 6 s, and is under half its full rate for another 10 s, while the JVM compiles.
- The p99 can exceed 50 ms while a large backlog is repaired. In these small clusters the returning node coordinates a quarter or a
  sixth of the writes. The separate machines had a p99 of 26 ms when healthy and 46 ms during the fault.
- Six nodes on one 8-core machine, split in half for 40 s at 2,000 writes/s, converged in 8 to 9 s. All six JVMs then compile at once.
  After a 15 s split, the write p99 of the next 10 s was **28 to 51 ms** in six runs, and **120 ms** in one run with a check of 20,000 reads/s.
- The [check](../../weir-bench/README.md#convergence) reads one vehicle in 16. Except for overwrites it outlasted the run, so the time is when
  it last saw a copy behind; the repair counters stopped within a second of that.

A node is killed when the phase `outage` begins, and started when `healed` begins:

```sh
weir cluster start --dir run/outage --nodes 4 --cpus-per-node 2
weir bench --workload history --rate 13332 --read-rate 1333 --vehicles 133332 --batch-delay-ms 2 \
  --phase warmup:40,outage:120,healed:56 --convergence-share 0.0625 --convergence-rate 6000
```

| Operation | Under load | Write p99 | Idle |
|---|---|---|---|
| Adding a fourth node | 20,000 keys/s (707,000 in 35 s) | 26 ms, from 13 | 21,000 keys/s |
| Adding a sixth node, on separate machines | 14,000 keys/s | 48 ms, from 30 | |
| `weir repair start --full` | 145,000 keys/s per node (6 s) | 18 ms, from 15 | 745,000 keys per node in 2 s |

These transfers moved partitions of about 4,000 keys, four at a time. On the idle cluster no rate limit or CPU was exhausted, so the
fixed time of each transfer probably sets their rate. Large partitions were not measured.

On a healthy cluster under this load, repair listed and fetched no key in 60 s of new keys. Only the summaries are sent, which take
under 1 KB/s per node in the simulator's test with 2 partitions.

## Later runs, with the state machine

Each row is one run on seven noisy 2-core virtual machines, linked by tunnels, with the ahead-of-time cache and about 3,333 writes/s per node.

| Fault | Converged after | Promise 3 |
|---|---|---|
| All nodes killed and restarted, except one that is removed with `--force --accept-data-loss` | 52 s | Kept |
| One node killed for 2 minutes, so that it lacks 1.2 million new keys | 68 s | **Missed** |

A restarted node shares its cores with the JVM's compiler for about 25 s, and repairs little meanwhile. It then repaired 28,000 keys of 1 KB
a second, at a write p99 of 31 ms. On these machines the largest backlog that converges within 60 s of a restart is therefore about 1 million
keys, and the targets of 20 s after a 2-minute outage and 60 s after a 5-minute outage are missed. After a restart of all nodes under
load, the last copy counted for reads after 64 s.

To measure an outage, kill a node when the phase `outage` begins, and start it when `healed` begins:

```sh
weir bench --host HOST:7400 --workload history --rate 23333 --read-rate 2333 --vehicles 233330 --shard-by-slot \
  --batch-delay-ms 2 --phase warmup:25,outage:120,healed:60 --convergence-share 0.01
```

On a healthy cluster only the summaries are sent. The [journal](../partition-repair.md) has all runs.
