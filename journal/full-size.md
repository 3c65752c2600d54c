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

**44537101 keeps all five measured promises with sharded clients, and still breaks promises 3 and 4 with default ones.** Beside 0.4.1 on the same machines, a default client's
writes gain little, and a node's CPU time is unchanged. No run lost a write or gave a wrong answer.

### Method

`benchmarks/fleet machine` ran `fault:default`, `fault:sharded` and `reboot:sharded` in turn on 120 servers and 20 generators like those above, and then `fault:default` with 0.4.1
on a new cluster on the same machines. **Each case is one run.** The first of each cluster began 50 s after its JVMs started, so its nodes were not fully warm. The median server lost 0.06 cores to steal time and the worst 1.1,
which is less than in the runs above. Each read-back lasted 10 s, and covered 3.6 to 7.3 million keys. 0.4.1's could not be bounded, and was ended.

The limit with sharded clients was a median of 6.7 ms and a p99 of 13.9. The unsharded probe had a median of 14.8 ms, and a p99 of 1.7 s, which is no usable limit. Its warm-up of 5 s was probably too short
for 120 blocking connects, and is now 20 s. Four generators were ended during the reboot's check and have no results, so each run now leaves them 25 s more.

### Requests

| In the fault | 0.4.1, default | Default | Sharded | Sharded, a zone down |
|---|---|---|---|---|
| All generators: write p50; p99, ms | 19.5; 162 | 16.8; **148** | 6.4; **22** | 9.7; 93 |
| That p99 before the fault | 120 | 88 | 21 | 26 |
| That p99 while healing | 133 | 97 | 23 | 79 |
| Quiet generators (their number): write p50; p99 | 16.2; 54 (12) | 16.3; **48** (19) | 6.3; **19.7** (17) | 9.5; 94 (14) |
| Their read p99 | 137 | **78** | 24 | 251 |
| Accepted, % | 99.999 | 99.985 | 99.999 | 99.999 |
| Slowest result of the whole run, ms | 1,907 | 1,916 | 1,907 | 1,913 |
| Server CPU per write, µs: before; in the fault | 173; 197 | 166; 209 | 167; 198 | 139; 141 |
| Generator CPU per write, µs | 42 | 44 | 39 | 44 |
| Client bytes per write | 3,501 | 946 | 938 | 927 |

The sharded run's baseline overlaps a full repair, whose scans are in its 167 µs.

### Healing

Seconds until a node had all earlier writes. The load ended after 62 s, and the observation after 92. The limit is about 0.5 s, as above.

| Case | Half | 90% | Last | Nodes over 60 s |
|---|---|---|---|---|
| 0.4.1: triple fault, default clients | 8 | Over 92 | Over 92 | 31 |
| Triple fault, default clients | 2 | 24 | **Over 92** | 11 |
| Triple fault, sharded | 2 | 8 | 28 | 0 |
| A zone reboots after 60 s, sharded | 47 | 78 | **Over 92** | 37 |

### Machines

Percent of one core on the median machine.

| Server, 2 cores | 0.4.1, default, fault | Default, fault | Sharded, fault | After the reboot (90th percentile) |
|---|---|---|---|---|
| Event loop (of which kernel) | 35 (8) | 36 (7) | 31 (6) | 40 (46) |
| Log thread | 6 | 6 | 7 | 5 (6) |
| Scans and other storage threads | 16 | 18 | 23 | 25 (32) |
| Compilers and collector | 7 | 7 | 3 | 11 (75) |
| Network: tunnels and kernel outside Weir | 47 | 45 | 34 | 35 (43) |
| Steal time | 8 | 6 | 6 | 12 (26) |
| Idle | 75 | 78 | 89 | 50 |
| The loop waits for a core | 17 | 17 | 11 | 28 (38) |
| Socket writes/s; syncs/s | 2,588; 425 | 2,592; 427 | 1,560; 443 | 1,551; 345 |
| **Generator, 4 cores:** its process; the network | 81; 108 | 85; 112 | 76; 85 | 86; 71 |

### Why the last ones were last

1. **A node at half speed still never catches up with default clients.** `n1` lost 0.9 cores. Its loop ran 36% of the time and waited for a core 51%, in about 70 passes and 30 to 50 syncs a second.
   It took 9,000 of its 10,000 copies/s, pulled 0.4 MB/s, and its lag rose by a second every second. Live copies use all that its loop gets, so cheaper pages alone cannot help:
   it must give up live copies, reads and rebuilds, and take them in bulk. With sharded clients, which send 40% fewer packets, such nodes kept up.
2. **One generator sets the merged p99.** It lost half of its CPU time and had 432 ms. The other 19 had 34 to 76 ms.
3. **Wrong guess: that sending costs by the byte.** A quarter of the bytes left the network's CPU time where it was, on servers and generators, because the number of packets is unchanged.
   These tunnels have packets of up to 60,000 bytes. The cost follows socket writes: 45% of a core at 2,600 a second, and 34% at 1,560.
4. **The loop costs 31 to 36 µs per copy at the fleet's rate, and 13 at five times that rate** (on the 24 servers). Most of it is therefore the cost of a pass with cold caches, and not of a record, so batching records did not lower it.
5. **Rebooted nodes compile.** The compilers of the rebooted zone took two thirds of a core for the first 25 s, and those nodes received 5 to 7 MB/s. [Options did not help](compiler-time.md).
6. **With a zone down, the quorum hides nothing,** so each pause of a slow node reaches writes and reads: a p99 of 93 and 251 ms.
7. The node with the slow disk was the last of the sharded run. On the 24 servers it pulled 4 to 9 MB/s for 19 s, and its peers' lag stayed high until it had finished.

### On 24 servers

At b4ab2af0, with the mixed compiler options of [compiler-time.md](compiler-time.md), all five promises held. Default clients had a fault p99 of 40 ms beside a limit of 28, and the last node healed after 29 s.
Sharded clients had a p99 of 14, 17, 23, 46 and 91 ms at 1, 1.5, 2, 3 and 4 times the fleet's rate, for 156, 129, 113, 88 and 75 µs per write. At 5 times, the generators shed 2.9% of the writes, some because their own event loop was saturated.

## One default client beside 120 nodes

The question: which flush policy gives a client that talks to all 120 nodes the lowest tail, over a real network whose packets are expensive, and when it loses half of its CPU time?
Loopback cannot answer it. The smallest cluster that can has 120 lightly loaded node processes on 24 machines, and 4 generators of 4 cores that each run every variant.
[flush-window.md](flush-window.md#on-separate-machines) has the results.

## After shared packets, starved nodes and compressed logs

The questions for 120 machines: does a node at half speed now catch up, how long does a zone's reboot take, and what tail do default clients and proxied stock clients have beside a valid floor?
The question for 30 hosts of 8 cores, with one process each: what limits 2 million writes/s through the triple fault? One machine has too few cores for either.

**A node at half speed now keeps within about 20 s of its peers, and default clients miss promise 4 by 2 ms. Proxied stock clients miss it by far, and so does a zone's reboot miss its target.**
No run that was checked lost a write or gave a wrong answer.

### Method

Two sets of 120 servers and 20 generators were like those above. The first ran cb616659 with `fault:sharded`, `fault:default`, `fault:proxy` and `reboot:sharded`. The second ran 27209d86 with `fault:default` and `fault:proxy`.
**Each case is one run, and 0.4.1 did not run beside them.** The first run of each set began 50 s after its JVMs started. The median server lost 0.02 cores to steal time and the worst 1.2, so these machines were quieter than the earlier ones.
Both builds accepted compressed values without [the check on arrival](compress-once.md#the-check-on-arrival), which makes their event loops 12 to 15% cheaper than that of later builds.

**A failure of the benchmark.** In the first set, the default and proxy runs gave no latencies, and one sharded generator gave none. The convergence check had no deadline, and a starved node answered it slowly, so the generators were ended first.
The unsharded floor probe was ended too, because it took 7 s to connect. The check now has a deadline, and the probe more time. Three runs of 20 generators each were wasted, because nobody looked at the first one's results while the others ran.

The floor was a p50 of 6.6 and a p99 of 23.8 ms with sharded clients on the first set (10.6 on quiet generators). Unsharded, on the second set, it was 14.2 and 81.1 ms (22.0).

### Requests

| In the fault | Sharded (19 generators) | Default | Proxied stock clients | Sharded, a zone down |
|---|---|---|---|---|
| All generators: write p50; p99, ms | 6.3; **22.0** | 17.3; **51.7** | 33.5; **705** | 7.8; 46.3 |
| That p99 before the fault | 18.0 | 43.5 | Missed: 97.8% accepted | 15.0 |
| That p99 while healing | 28.5 | 46.1 | 1,704 | 75.3 |
| That p99 in the first 15 s | 64 | 498 | Missed: 73.9% accepted | 37 |
| Quiet generators (their number): write p50; p99 | 6.2; **17.2** (18) | 17.0; **51.2** (17) | 30.2; **116** (15) | 7.8; 46.3 (20) |
| Their read p99 | 21.1 | **121** | 125 | **1,868** |
| Accepted, % | 99.999 | 99.999 | 99.647 | 99.999 |
| Slowest result of the whole run, ms | 699 | 1,968 | **8,268** | 1,929 |
| Server CPU per write, µs: before; in the fault | 148; 187 | 157; 193 | 154; 197 | 140; 136 |
| Generator CPU per write, µs | 46 | 52 | 24, and 49 in the proxy | 52 |
| Client bytes per write | 941 | 940 | Not counted | 929 |

### Healing

Seconds until a node had all earlier writes, by its own metric. The limit is about 0.5 s for the triple fault.

| Case | Half | 90% | Last | Last hint delivered |
|---|---|---|---|---|
| Triple fault, sharded | 2 | 8 | 12 | Over 115 |
| Default, both sets | 2; 2 | 11; 10 | 18; 17 | Over 115; 91 |
| Proxy, both sets | 2; 2 | 6; 5 | 21; 13 | Over 115; 8 |
| A zone reboots after 60 s | 30 | 51 | **64** | 105 |

The independent check agrees only in part. With sharded clients it confirmed all copies of 19 generators, and last saw one behind at 6 s. With default and proxied clients it last saw one behind at 4 and 1 s,
but **reports a failure, because 97,280 and 17,389 of about 100 million copies stayed unreadable**. The first were on a starved node, and the others got `UNAVAILABLE`. After the reboot it still saw copies behind at its limit of 35 s.

### Machines

Percent of one core on the median machine.

| Server, 2 cores | Sharded, fault | Default, fault | After the reboot (90th percentile) |
|---|---|---|---|
| Event loop (of which kernel) | 29 (7) | 30 (6) | 39 (44) |
| Log thread | 7 | 6 | 5 (6) |
| Scans and other storage threads | 17 | 20 | 35 (46) |
| Compilers and collector | 6 | 6 | 13 (79) |
| Network: tunnels and kernel outside Weir | 40 | 40 | 44 (50) |
| Steal time | 3 | 3 | 9 (13) |
| Idle | 94 | 92 | 43 |
| The loop waits for a core | 12 | 12 | 33 (36) |
| Socket writes/s; syncs/s | 1,567; 448 | 1,703; 308 | 1,521; 318 |
| **Generator, 4 cores:** its process; the network | 92; 95 | 102; 100 | 100; 76 |

### Why the last ones were last

1. **A starved node stays starved.** `n13` lost about a core for most of ten minutes. It took almost no live copies, pulled 2.3 MB/s, and stayed 10 to 20 s behind, which is the healing time of all three runs of that set.
   Its loop and its storage threads each used a third of a core for that, so a pulled copy cost it about 60 µs, and not a quarter of a live one. It accepted no hints meanwhile, which is why a few hundred outlasted the data.
2. **Default clients send a third fewer packets to a server** (1,700 socket writes a second instead of 2,600), but the network's CPU time fell only from 45 to 40%. It is no longer proportional to the packets.
   The fault adds 8 ms to their p99, and steal time on the generator hardly any. No generator lost more than 12% in this run, so the fall from 148 ms is not the design's gain alone.
3. **Their batch reads got worse,** from 78 to 121 ms. They now wait for a whole round of flushes.
4. **The proxy is too expensive.** It takes a whole core for 20,000 writes/s, and the generator, the proxy and the tunnels together take 2.4 of the 4 cores. The four generators that lost over a fifth of their CPU time collapsed.
   A cold proxy accepted three quarters of the first 15 s.
5. **With a zone down, reads have a p99 of 1.9 s** (251 ms on the earlier machines), and 3,145 requests timed out. `n36` was starved for 38 of those 60 s, and every read of its keys needed it.
   A starved node puts recovery first even if no other replica can answer, which is the likely cause, and is untested.
6. **Rebooted nodes still compile,** for two thirds of a core, and received 8 to 9 MB/s. A 2-core machine has no other node to share the compiled code with.
7. The longer commit interval for default clients cut the syncs from 427 to 308 a second, and the loop from 36 to 30% together with the compressed log. Their separate effects were not measured.

### Five times the fleet on 30 hosts

At 20f4148d, which verifies each value, 30 hosts of 8 cores each ran four nodes in one process. Twenty sharded generators of 8 cores offered 2 million writes/s and 200,000 reads/s, from 50 s after the JVMs' start.
The triple fault made a whole host's disk slow. This is one run, without a floor. **It accepted 78% of the writes in the fault, against a target of 99.99%, and no host healed.** The read-back of 3.7 million keys and all reads were right.

| Median host | First 15 s | Healthy | Fault | Healing |
|---|---|---|---|---|
| Writes accepted, % | 81.3 | 88.7 | 77.7 | 63.9 |
| Write p50, ms | 122 | 120 | 291 | 651 |
| Server CPU per accepted write, µs | 86 | 90 | 106 | 124 |
| Four event loops: running; waiting for a core, % of a core | 238; 71 | 283; 86 | 281; 94 | 284; 86 |
| Storage threads | 115 | 206 | 219 | 185 |
| Compilers; collector | 84; 6 | 14; 18 | 13; 24 | 13; 25 |
| Network; steal time; idle | 107; 16; 203 | 114; 20; 125 | 114; 18; 118 | 118; 16; 126 |
| Disk writes, MB/s | 263 | 214 | 191 | 190 |
| Hint writes/s; peer frames/s | 4,100; 5,800 | 9,800; 11,500 | 9,100; 21,300 | 22,000; 43,200 |

- **The loops are the limit.** Each ran or waited for a core over 90% of the time, at 16 µs per copy, while more than a core stayed idle. On one machine the same layout took this rate at 11 to 12 µs ([shared-process.md](shared-process.md)), before the log kept compressed values and nodes had flows.
- **The overload feeds itself.** Peer frames rose sevenfold and repair's traffic from 3 to 49 MB/s, so the accepted share kept falling after the faults had ended. Overload still moves work to hints and pulls, which cost these nodes more than live copies.
- The run began overloaded, with cold JVMs. It does not show whether warm nodes would hold the rate, or which lower rate holds. The next one should raise the rate in steps, and try five or six loops for each host.
