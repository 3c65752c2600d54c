# Performance of 0.4.1 and earlier releases

This was the manual's page at release 0.4.1. "This release" means 0.4.0 here. [Performance](../../docs/performance.md) has the current figures.

## One machine

This release needs less disk space for history than 0.3.0, and a new cluster is fast at once. Its p99 is lower in faults, and about 1 ms higher before them. It takes 8% more memory.

| Measure | Target | This release | 0.3.0 |
|---|---|---|---|
| Write p99 in the triple fault, ms | 5 | 7.9 to 10.2 | 12 to 51 |
| Before it, ms | | 7.3 to 8.5 | 6.7 to 7.3 |
| While it heals, ms | 8 | 16 to 18 | 19 to 34 |
| In the first 15 s, ms | 50 | 14 to 29 | 403 to 455 |
| Server CPU per write in the fault, µs | 100 | 167 to 191 | 200 to 219 |
| Time to cool the slow node, ms | 500 | 343 to 386 | 361 to 410 |

These are three alternating runs of [`benchmarks/run triple-fault --duration-factor 0.67`](../../benchmarks/README.md#one-machine) on an idle 32-core AMD EPYC virtual machine with JDK 25.
Both use this release's client. In three runs of `benchmarks/run cold-start`, the first 15 s had 35 to 92 ms. In other runs on such a machine, 0.3.0 had a fault p99 of 7.4 to 7.8 ms, and a bare replicated write 6.2 to 7.0.

In [one run](../large-node.md#disk-bytes-under-expiry) with 450,000 live reports per node and a TTL of 90 s, a 1 KB report took 273 bytes per copy as JSON, which misses the target of 250.
Random bytes took 1,151 against 1,200, and [0.3.0](../sorted-runs.md#real-nodes) about 1,470. These figures exclude 0.6 to 2 GB per node for the log, spare segments and the reserve.

A node held 118 million JSON reports in 208 bytes each, with all its files. With 20 million, a cold range of 120 took 13.6 disk reads on all replicas (target: 14), 17 on a busy host, and 20 to 26 just after a start.
With 250 million keys of 1-byte values, a killed node was healthy after 5.3 and 6.3 s at the fleet's rate (target: 10 s). Smaller nodes that lacked CPU time took 13 to 29 s, and some of their writes failed or took over 2 s.
These are [single runs](../run-costs.md) of `benchmarks/run large-node`.

### Change feed and standby

Each figure is from one run on that machine, with 6 nodes, 20,000 writes/s and four consumers or one link, at a `--duration-factor` of 0.5 to 0.6.

| Measure | Benchmark | Target | Result |
|---|---|---|---|
| Feed lag p99 in the triple fault | `change-feed` | 250 ms | 58 ms |
| Write p99 that the consumers add | `change-feed` | 10% | **11%**; 12 and 15% in two other runs |
| Their server CPU time over that of polling | `feed-cpu` | 0.25 | **0.77**: 17 against 22 µs per write |
| Standby lag p99, with a round trip of 80 ms and the primary in the triple fault | `standby-lag` | 500 ms | 360 ms; 197 ms at 8,000 writes/s |
| The primary's write p99 meanwhile, with both clusters on one disk | `standby-lag` | | 18 ms; 7.6 ms at 8,000 writes/s |

Without a consumer, the change log had 1.0% of the samples in a CPU profile of the nodes, against a target of 3%.
On nodes that are short of CPU, consumers fall minutes behind. So did the standby in a run with 26 to 36% steal time.

### Outages and refills

Each row is one run with JSON on that machine. **The targets are missed.**

| Case | Target | Until all copies count | Write p99 |
|---|---|---|---|
| [5-minute outage](../run-shipping.md#measurements), 4 nodes | 20 s | 39 s | 16 ms |
| Refill of 3 million keys, 4 nodes | 500,000 keys/s | 27 s; at most 180,000 keys/s | 13 ms |
| 1 million random values | 130,000 keys/s | 17 s; at most 100,000 keys/s | 9 ms |
| `benchmarks/run zone-outage`, before block transfers | 30 s | At most 41 s | 13 ms |

## Lost and added nodes

Each row is one run of `benchmarks/run` on 16 cores of a shared virtual machine. None lost a write.

| Arguments | Writes/s | Result |
|---|---|---|
| `node-loss --small --rate-factor 3 --duration-factor 0.6 --ttl-seconds 12` | 2,700 | With an absence timeout of 12 s, three copies returned after 17 s, at a write p99 of 64 ms. Disk use went from 1,618 to 1,575 MiB, and was flat for the next 54 s. |
| `doubling --nodes 3 --speedup 2 --history-seconds 60` | 10,000 | The rebalance took 38 s. The write p99 was 36 ms, and 157 ms in the worst second. |
| `rolling-reboot --plain-writes --distribution uniform --workload latest --recovery-seconds 22 --warmup-seconds 10` | 20,000 | Reads resumed 4 to 7 s after a start, and 7 to 13 s with mixed, skewed keys and `--power-loss`. The target is 15 s. An earlier build took up to 19 s on a busy host. |

## Other systems

Weir has the lowest p99 with a slow disk, and misses both targets for its peak. It takes 6 to 7.5 times Cassandra's writes against a target of 12, and 1.3 to 1.6 times Valkey's against 2.
JSON that arrives at saturation takes twice the target of 250 bytes.

| JSON; random values | Weir | Cassandra 5.0 | Valkey 9.1 | Kafka 4.4, a plain log |
|---|---|---|---|---|
| Overwrites at a p99 of 50 ms, 1,000/s | 184; 178 | 24; 25 | 112; 112 | 361; 148 |
| New keys at a p99 of 50 ms, 1,000/s | 143; 139 | 24; 23 | Stalled; 103 | 330; 124 |
| Write p99 at 9,000/s, ms | 3.4; 3.0 | 9.3; 8.5 | 13; 12 | 18; 26 |
| The same with one slow disk, ms | 6.0; 4.5 | 9.0; 7.0 | 145; 138 | 320; 320 |
| Disk bytes per report and copy | 513; 1,134 | 220; 1,055 | 942; 1,062 | 248; 1,060 |

This is [one run](../comparison.md) of [`benchmarks/compare`](../../benchmarks/README.md#comparison-with-other-systems) on the idle 32-core machine. Each system has 6 nodes of 2 cores on one disk, and syncs at least 2 of 3 copies.
A peak is the best of five closed-loop trials of 6 s. The bytes exclude 0.5 to 0.7 GB per Weir node and Cassandra's commit log.

## Separate machines

120 nodes took 400,000 writes/s of JSON through the triple fault, with Java clients and the [method](#method) below. **No run kept promise 4, and 0.3.0 did better with default settings.**

| p99, ms | Default settings | Sharded by slot | 0.3.0's nodes, default settings |
|---|---|---|---|
| Writes in the fault | 506 (target 30) | 94 (target 20) | 270 |
| Writes before it | 391 | 144 | 256 |
| Reads in the fault | 709 | 146 | 395 |

Each column is [one run](../scale.md#results-of-the-last-runs) on the same machines, which lost up to half of their CPU time to other tenants. A bare sharded write had a p99 of 14 to 308 ms, depending on the generator.
Only the first run was read back. It lost nothing, but missed promises 3 and 5. On quieter machines, earlier builds had 66 and 84 ms with default settings, 28 sharded and 106 coordinated.

| Sharded clients, with a whole host sick | Writes/s | Accepted, % | Fault p99, ms |
|---|---|---|---|
| [30 hosts of 8 cores](../hosts.md#results-on-separate-hosts) | 500,000 | 99.999 | 44 |
| | 1 million | 99.999 | 109 |
| | 2 million, the target | 59 | Missed |
| [1,000 small nodes](../bounded-holders.md#results-of-1000-processes), which kept the other four promises | 100,000 | 99.999 | 110 |

**All further figures are those of release 0.2.0.** Most come from builds that lack its last few fixes, and later changes may have outdated any of them.

Release 0.1.0 ran alternately on
the same machines. A range spans all runs, and an empty cell was not measured.

## Missed promises

Like those above, these cases miss a [promise](../../docs/guarantees.md#the-promises), and not merely a target. See the [known issues](../../docs/known-issues.md).

| Promise | Case | Measured |
|---|---|---|
| 3: convergence in 60 s | The backlog of a 5-minute outage | 66 s. On three nodes that share one disk, a fifth of it is left after 60 s. |
| 3 | An emptied node of 15 GB | 57 to 85 MB/s, which means about 3 minutes or more |
| 3 | 120 busy machines with default clients | 85,308 copies behind after 60 s |
| 4: a write p99 under 50 ms | 120 busy machines | 506 ms with default clients, and 94 ms with sharded ones |
| 4 | Java clients on slow 2-core hosts | 65 to 87 ms |
| 4 | A burst to 3 times the rate | 111 to 317 ms |
| 4 | Cold nodes: the first 2 s of three new 2-core nodes that share one disk | 244 ms direct, 285 ms coordinated |
| 5: an error within 2 s | 120 busy machines with default clients | 2.3 s |

## Method

Unless a row says otherwise, each node is a virtual machine with 2 cores and 8 GiB, JDK 25 and the
[ahead-of-time cache](../../docs/deployment.md#the-ahead-of-time-cache). The machines are noisy, and differ in speed by up to a factor of 2.
Their traffic goes through tunnels that add 2 to 10 ms and cost CPU time per packet.

The fleet's rate is 3,333 writes/s and 333 reads/s per node. Values are 1 KB of random bytes, and the keys are a skewed mix of latest
state and history. The load is open-loop, and latency runs from the scheduled send time. Every 6 nodes have one 4-core generator with the Java
client, a 2 ms batch delay and its own share of the slots. Nine tenths of the reads are batches of 20, which are timed by their slowest key.

The triple fault lasts 60 s. It consists of a full repair on every node, 50 ms more for each sync of one node, and hung transfers.
The [benchmark guide](../../benchmarks/README.md#the-full-size-test) has the commands.

## Other clients and bursts

The runs on 12 nodes are in the journal entry on [bursts](../client-congestion.md).

| Case | Measure | Target | Measured | 0.1.0 |
|---|---|---|---|---|
| One of 12 nodes is killed in the triple fault | Write p99 while it is down, ms | 40 | 19 to 28 | 44 to 53 |
| That node restarts | Write p99, ms | 40 | 15 to 21 | 41 to 51 |
| A burst to 3 times the rate follows | Write p99, ms | 40 | 111 to 317 | 248 to 668 |
| The same burst | Writes accepted, % | 99.99 | 99.999 | 100 |
| The same burst from slow 2-core generators | Writes accepted, % | 99.99 | 90 to 100 | 100 |
| The triple fault from those generators | Write p99, ms | 20 | 65 to 87 | 35 |

Two of these cases [miss promise 4](#missed-promises). On slow 2-core generators 0.2.0 is worse than 0.1.0, because
[direct requests](../../docs/java-client.md#direct-requests) triple a client's output.

## Other targets

Each link has the method and every run.

| Measure | Target | Measured | 0.1.0 | Result |
|---|---|---|---|---|
| [Read p99 in a partition's first 10 s](../stalled-reads.md), on one busy machine, ms | 200 | 61 to 150 | 1,155 | Met |
| The same for read-modify-writes, ms | 200 | 88 to 219 | 1,521 | Missed in the worst run |
| [Time to a p99 under 150 ms after a power loss on all nodes](../promise-check.md), s | 10 | 22 to 45 | | Missed |
| [Convergence after a 2-minute outage](../outage-catch-up.md), s | 20 | 34 to 43 | | Missed |
| The same for the backlog of a 5-minute outage, s | 60 | 66 | | Missed |
| [Filling an emptied node of 15 GB under load](../bulk-fill.md), first 100 s, MB/s | 70 | 57 to 64 | 20 to 21 | Missed |
| Write p99 meanwhile, ms | 20 | 17 to 28 | 63 to 72 | Missed |
| A whole fill without load, MB/s | 140 | 85 | | Missed |
| [Saturated server CPU per overwrite](../cpu-per-write.md), 6 nodes on one 32-core machine, µs | 20 | 35 to 37 | 32 to 41 | Missed |
| The same per new key, µs | 35 | 35 to 53 | 36 to 43 | Missed |
| Server CPU per write at the fleet's rate on that machine, µs | As 0.1.0 | 76 to 90 | 70 to 87 | Within the noise |
| Triple fault write p99 in `weir demo` on such a machine, beside other tests, ms | 8 | 7.7 to 13 | | Met in 2 of 3 runs |
| Goodput at 10 times the closed-loop peak, % of that peak | 90 | 121 to 141 | 144 to 193 | Met |
| [Range read of 120 reports](../runs/range-reads.md), p99 with the Java client on one busy machine, ms | 30 | 16 to 24 | | Met |

**The largest backlog that converges within 60 s of a restart lies between those of a 2-minute and a 5-minute outage on these machines.** These are 1.2 million keys of 1 KB and
3 million. The returning node is limited by its CPU, which it shares with the JVM's compilers. The peak of writes follows the disk's bandwidth, which on the test machine falls by 60% for seconds at a time.

Of the 36 [long fault tests](../runs/fault-tests.md), 35 passed. In the other, one reply took over 2 s after all nodes restarted on 8 cores, which is half of the
intended size. It passed on 16. None lost a write or gave a wrong answer. The suite has not run on 0.3.0.

## Not measured with 0.2.0

These were measured only with 0.1.0, and the [journal](../runs/) has those runs:

- The peak of 120 nodes, and a node that is killed at 70% of the peak.
- The restart time with 20 million keys, the costs at 10 times the data, and the time to cool a slow host.
- Backup rates, the cost of TLS and the gain of the ahead-of-time cache.

No test held 30 TB, so the [sizing guide](../../docs/deployment.md) extrapolates.
