# Where the time goes at full size

## Release 0.4.1 on 120 machines

**0.4.1 breaks promises 3, 4 and 5 at the fleet's size.** No write was lost (38.8 million keys were read back after the first run), and no answer was wrong.
The cause is not the injected faults. It is machines that run at half speed, which Weir's costs leave no room for.

### Method

120 servers of 2 cores in 3 zones, 20 generators of 4 cores, AMD EPYC, JDK 25 with the ahead-of-time cache, data on the root disk. `weir bench` sent 400,000 mixed, skewed JSON writes/s
and 40,000 reads/s. **Each case is one run**, in the order below, on the same machines. The first began 75 s after the JVMs started. The scripts were the predecessors of `benchmarks/fleet`, and their sampler also used some CPU time.

The median server lost 0.15 cores to steal time, a tenth lost over 0.5, and the worst 1.2. The worst generators lost 2.2 of 4. "Quiet" means the generators that lost at most 0.4 cores in that phase; the rule was chosen afterwards.
The limit is `TopologyProbe`, a bare 2-of-3 synced write, which ran on the same machines beforehand.

### Requests

| Write latency, ms | Default Java client | Sharded by slot | Coordinated, no fault | Sharded, a zone down |
|---|---|---|---|---|
| Limit, median generator: p50; p99 | 16; 38 (12 ms batches) | 7.0; 14 (2 ms batches) | Not run | As sharded |
| Limit, best; worst generator's p99 | 29; 728 | 9; 91 | | |
| **Triple fault, all generators: p50; p99** | 22; **305** (19 of 20) | 9.3; **268** | 35; 317 | 14; 248 |
| The same before the fault, p99 | 494 | 182 | | 181 |
| Median generator's p99 (times the limit) | 72 (1.9) | 48 (3.3) | 115 | |
| Quiet generators (their number): p50; p99 | 19; **65** (12) | 7.0; **32** (6) | 30; 108 (12) | 11; 69 (7) |
| Their read p99, mostly batches of 20 | 186 | 75 | 155 | 268 |
| Accepted, all generators, % | 99.91 | 99.90 | 99.85 | 99.96 |

One starved default generator never finished its read-back, and its results are missing. The others had 1.08 million client timeouts, apparently in the checks' reads. The slowest results took 2.05 and 2.37 s.

On 12 servers with almost no steal time, the default client had 5.3; 13.9 ms in the fault, beside a sharded limit of 6.0; 8.0.

| Sharded, no fault, 15 s each | 600,000/s | 800,000/s | 1.2 million/s |
|---|---|---|---|
| Accepted, % | 99.2 | 99.4 | 97.6 |
| Median generator's p99, ms | 51 | 52 | 112 |
| Server CPU per write, µs | 116 | 106 | 87 |

The refusals came from a few generators. The p99 returned to its earlier level within 35 s.

### Healing

Seconds until a node had all earlier writes, by `weir_sync_lag_seconds`. The limit is about 0.5 s: 600,000 missed copies of 273 bytes at 321 MB/s.

| Case | Half | 90% | Last | Nodes over 60 s |
|---|---|---|---|---|
| Triple fault, default clients | 8 | 132 | **216**, although the writes ended at 62 | 31 |
| Triple fault, sharded | 3 | 42 | **Over 125** | 10 |
| A zone reboots after 60 s | 57 | 89 | **Over 140** | 49 |
| 12 quiet servers: triple fault | 22 | 22 | 31 | 0 |
| 12 quiet servers: a zone reboots after 60 s | 45 | 51 | **Over 64** | 1 |

The node with the slow disk took 58 and 25 s, and was not among the last.

### Machines

Percent of one core on the median machine. The rest is idle.

| Server, 2 cores | Default, fault | Sharded, fault | Coordinated | Sharded, 1.2 million/s |
|---|---|---|---|---|
| Event loop (of which kernel) | 36 (8) | 31 (7) | 43 (12) | 50 (8) |
| Log thread | 6 | 7 | 6 | 5 |
| Scans and other storage threads | 14 | 15 | 8 | 22 |
| Compilers and collector | 7 | 2 | 2 | 3 |
| Sending: tunnels and kernel outside Weir | 45 | 34 | 70 | 43 |
| Steal time | 16 | 18 | 22 | 12 |
| The loop waits for a core | 20 | 13 | 33 | 22 |
| Disk busy, % | 15 | 17 | 15 | 15 |
| Socket writes/s; peer frames/s | 2,500; 1,100 | 1,450; 620 | 5,500; 15,200 | 1,570; 1,160 |
| **Generator, 4 cores** | | | | |
| Its process; the tunnels and kernel | 81; 106 | 71; 78 | 81; 126 | 120; 85 |
| Bytes sent per write | 3,460 | 3,460 | 1,175 | 3,360 |

### Why the last ones were last

1. **A node at half speed never catches up.** `n37` and `n98` lost about 1 core. They took 5,000 to 8,000 of their 10,000 copies/s, pulled 3 to 4 MB/s, and their sync lag rose by a second every second.
   A missed write costs more than a live one, so falling behind is stable. Their loops ran 40% of the time, and waited for a core 44%. Even without writes, they pulled at most 10 MB/s.
2. **Their ten or so peers wait for them,** which makes 31 late nodes out of a few slow ones.
3. **A rebooted node spends a core on compiling.** The compilers took 50 to 73% of a core for the first 50 s, as much as the event loop. It pulled 4 to 8 MB/s meanwhile.
4. **Hints outlast the data.** After the zone's return, the median holder needed 94 s to clear them.
5. **Starved generators set the merged p99.** One generator is 5% of the writes. A generator needs 1.5 to 1.9 cores for 20,000 writes/s, over half of it for sending three uncompressed copies.
6. **Default clients have a tail of 50 to 70 ms even without steal time,** from 120 connections, flush intervals of about 13 ms, and slow servers. Their batch reads wait for the slowest node.
7. **Cold point reads are expensive.** The read-back took 60% of a core in storage threads on the median server.

### Against the first version

`weir demo --distribution zipf --fault-seconds 30`, alternately on an idle 32-core machine.

| | c573d5e | e45ba09f |
|---|---|---|
| Fault p99, ms | 18.3, 19.7, 16.5 | 8.4, 7.9, 8.0 |
| p99 of the first 15 s, ms | 201, 330, 244 | 98, 85, 70 |
| CPU µs per write: healthy | 148, 147, 155 | 145, 150, 149 |
| In the fault | 213, 212, 202 | 181, 182, 182 |
| While healing, with the check | 314, 309, 295 | 389, 356, 356 |

**A healthy write costs what it did in the first version.** On a busy Xeon, the demo's cold client missed 4% of the first 16 s of writes.

## After batches, compression, shedding and pages

Two questions needed separate machines. On 24 servers: does `benchmarks/fleet` work over a real network, and which compiler options suit a 2-core node that starts under load?
On 120: which promises are still missed, and what do the slow machines now spend their time on?
