# Scale

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

Measurements on separate machines, with the [procedure](../../benchmarks/README.md#the-full-size-test) for any list of hosts.
The build is `b37ed55` unless noted. [Performance](performance.md#cluster-size) has the summary by cluster size.

## Method

- **Servers:** virtual machines with 2 AMD EPYC cores and 8 GiB, in 3 zones, with JDK 25 and default settings, except that the automatic
  transfer abort is off. The hosts stole 2% of the CPU at the median and up to 30%, and their speed varies by up to a factor of 2.
- **Load:** 3,333 writes/s of 1 KB and 333 reads/s per server, open loop. One generator serves 6 servers, with one slot range and a
  batch delay of 2 ms. On 120 servers that is 4 million vehicles. Each run's spare stays, so later runs had 121 or 122 servers.
  History runs 3 to 5 each started with 120 empty servers.
- **Network:** software tunnels that took about 0.65 of a server's 2 cores. CPU per write excludes them. The round trip is an ICMP echo
  between loaded servers, timed by an ordinary process, and is 2.3 ms at the median. A write needs two round trips.
- **Triple fault:** continuous full repair on every node, 16 hung transfers, and 50 ms more per sync on one node.
  The only divergence is what that node misses.
- **Checks:** every acknowledged write is read back, except in the 12-server mixed run 4 and history runs 1 and 2, and in the peak and unsharded runs. On 120 servers all
  generators keep writing for 62 s after the faults end.

## The triple fault

The fault lasts 60 s in the mixed runs and 120 s in the others. Convergence lies between the time when a copy was last seen behind and the end of the check.

| Run | Healthy p50, p99 ms | Fault p50, p99, p99.9 ms | Sick node's keys, p99 ms | Converged after | Copies checked |
|---|---|---|---|---|---|
| 12, mixed 1 (`c00ea48`) | 14.8, 29.3 | 17.9, 45.6, 68.6 | 49.7 | 33 to 38 s | 1/4 |
| 12, mixed 2 (`c00ea48`) | 14.5, 33.5 | 16.9, 47.1, 71.2 | 48.1 | 30 to 35 s | 1/4 |
| 12, mixed 3 (`c00ea48`) | 13.4, 29.3 | 17.5, **56.8**, 98.8 | 66.0 | 27 to 35 s | 1/4 |
| 12, mixed 4 | 14.3, 30.6 | 17.0, 44.8, 66.6 | 44.3 | 22 to 63 s: inconclusive | 1/16, and all on the sick node |
| 12, history 1 (`021d53f`) | 14.3, 38.4 | 19.2, **58.1**, 86.5 | 65.3 | 41 to 58 s | 1/16, and the sequences of all on the sick node |
| 12, history 2 (`021d53f`) | 13.6, 43.0 | 17.7, **61.4**, 99.3 | 72.7 | 43 to 52 s | The same |
| 12, history 3 (`021d53f`) | 13.2, 47.4 | 15.4, 49.7, 72.7 | 57.9 | 39 to 50 s | The same |
| 120, latest | 13.9, 29.4 | 16.1, 41.7, 63.2 | 43.5 | 16 to 20 s | All 12 million |
| 120, history 1 | 14.0, 33.8 | 15.6, 40.4, 61.2 | 48.6 | **Not in 60 s** | 1/16, and all on the sick node |
| 120, history 2 | 14.2, 31.1 | 16.3, **76.3**, 393 | 148 | 40 to 46 s | 1/16 |
| 120, history 3 (`240b02d`) | 14.3, 38.1 | 16.8, 42.0, 62.7 | 46.8 | 49 s or more: **inconclusive** | 1/16, and all on the sick node; unfinished |
| 120, history 4 (`240b02d`) | 13.7, 32.1 | 16.2, 40.2, 59.6 | 40.7 | 47 s or more: **inconclusive** | The same |
| 120, history 5 (`c069cf2`) | 15.6, 44.0 | 17.7, 45.1, 69.6 | **55.0** | 37 to 48 s | 1/16, and the sequences of all on the sick node |

- No run lost a write or returned a wrong answer. Each history run read 102 million keys back.
- **History 5 held promises 1 to 5 together**, and is the only run on 120 servers with the ahead-of-time cache and the faster catch-up. Its sick node had missed
  1.1 million keys. Two of its 20 generators had a fault p99 over 50 ms: 52 ms for the one that owns most of the sick node's keys, and 70 ms for one that had 114 ms without faults.
- In history 3 and 4 the check's [read rate was too low](../scale.md#the-third-series) to finish. The sick node caught up in about 50 s by its key count.
- History 1 missed promise 3: the check's own reads and retries, then without a backoff, competed with the catch-up for the sick node's CPU.
- History 2 missed promise 4: 110 unrelated machines were removed from the network 48 s into the fault. That stalled it for
  up to 330 ms, and the p99 of a second, at most 49 ms until then, exceeded 50 ms repeatedly for 40 s.
- Two of the three 12-server history runs **missed promise 4**, on hosts that stole up to 10% of the CPU; so did `1a09a98` there, at 57 to 60 ms, and [three later runs](../scale.md#the-fourth-series). Their sick node
  [caught up](repair.md#speed) on 1.1 million keys in 36 to 40 s by its key count. The p99 after healing was **86 to 143 ms**, and highest while the check read its sample.
- In the mixed runs promise 4 holds by 3 to 5 ms. The run that missed it changed the priority of the background threads every 5 s, and was slow at both priorities.
- After the faults end, the p99 is 41 ms for overwrites and **102 ms** for new keys on 120 servers (56 to 70 ms with the slower catch-up and check of history 1 to 4), and **69 to 135 ms** in the mixed runs on 12. Catch-up,
  the spare's transfers and the check all run then.

## Where the latency goes

Of a median of 14 ms, about 4.3 ms is the two round trips. Most of the rest is batching: the client's delay, and one wait for the next
event loop pass at each hop. The coordinator takes 8.7 ms on average, and a replica takes 3.9 ms to make a write durable.

Shorter intervals lower the median and cost CPU, but do not lower the p99. These runs used the same 12 servers and one generator, with overwrites (`c00ea48`):

| `network.batch_interval_us` | `storage.commit_interval_us` | p50 ms | p99 ms | CPU µs/write |
|---|---|---|---|---|
| 2,000 (default), two runs | 2,000 (default) | 15.8 and 13.7 | 27.9 and 35.6 | 120 and 134 |
| 2,000 | 0 | 14.1 | 35.1 | 132 |
| 1,000 | 1,000 | 13.6 | 31.0 | 144 |
| 500 | 500 | 11.0 | 33.0 | 163 |
| 0 | 2,000 | 11.6 | 50.4 | 175 |

**Shard the clients by slot.** When every generator wrote to all 122 servers, all 400,000 writes/s were accepted at 131 µs each, but with a p50 of 28 ms
and a p99 of **77 ms**. The extra packets raised the generators' own round trip from 2 to 10 ms at the median.

## Peak

122 servers, latest workload, 10 to 15 s per step, with 40,000 reads/s. Every write was accepted, and no higher rate was tried.
The highest step with a p99 under 50 ms is 800,000 writes/s.

| Writes/s | p50 ms | p99 ms | CPU µs/write |
|---|---|---|---|
| 400,000 | 14.0 | 30.2 | 152 |
| 600,000 | 14.9 | 37.6 | 115 |
| 800,000 | 15.0 | 42.8 | 77 |
| 1,000,000 | 15.6 | 54.3 | 71 |
| 1,200,000 | 16.8 | 60.2 | 63 |
| 1,400,000 | 17.3 | 61.2 | 55 |

## Other faults

400,000 writes/s, latest workload, with a healthy p99 of 28 to 29 ms. The first two rows had 2.7 million keys per node.
The others are from **an earlier build**, with 300,000 to 400,000 keys per node.

| Event | Writes accepted | Write p99 ms | Reads answered | Recovery |
|---|---|---|---|---|
| 12 nodes killed and restarted at once, the first 15 s | All but 21 | 64 (132 in the worst second) | 98.0% | Reads failed for 8 s |
| Then a full tree rebuild on all nodes, 45 s | 100% | 40 | 100% | Three quarters of the trees were rebuilt |
| One zone cut off from the others and the clients for 60 s | 99.998% | 79 (163 in the worst second) | 99.998% | Converged 20 s after the network healed |
| A machine destroyed, and replaced 16 s later | 100% | 35 | 100% | At most 80 s |
| 12 nodes added | 100% | 48, later 58 | 99.999% | 1,213 replicas moved in about 86 s, at 4 to 5 MB/s per new node |

In its first minute, the spare of history runs 1 and 2 copied 12 and 17 MB/s under full load. With partitions of only 1,000 keys it copied 3 MB/s.

**Random faults** (an earlier build): 13 servers took 20,000 mixed writes/s for 10 minutes, with 31 faults, one at a time: 8 power losses that
dropped unsynced data, 6 pauses of 8 s, and 17 partitions of 10 s (11 of one node, 6 of 4 nodes against 9). They accepted 99.97%
of the writes and answered 98.1% of the reads. All 6,727,580 keys were read back intact, and the slowest reply took 1.9 s.

## 1,000 nodes

Ten processes with the small footprint share each 8-core machine, and each takes 100 mixed writes/s and 10 reads/s. The fault lasts 60 s.

| Measure | 120 nodes, 2,048 partitions | 1,000 nodes, 16,384 partitions |
|---|---|---|
| `cluster init` | | 12 s |
| `GET /v1/status`: healthy, then in the fault | | 0.31 s; 0.45 s. `weir status` took 1.0 to 2.7 s. |
| A ring change under load, from the first node to the last (4 changes) | 0.22 to 0.25 s | 0.30 to 0.35 s |
| The same from the start of the command, at most | 2.1 s | 2.8 s |
| CPU µs/write: healthy, then in the fault | 2,683; 3,113 | 2,863; 3,300, which is 7% and 6% more |
| Write p50 ms | 12.7; 13.8 | 12.3; 13.7 |
| Write p99 ms | 27.8; 35.1 | **55.8**; **64.3** |
| Converged after (1/16 of the copies, and all on the sick node) | 6 to 13 s | 9 to 17 s |
| Keys read back, with none lost | 1.1 million | 9.4 million |

**Promise 4 was missed on 1,000 nodes**, and so was its limit without faults. The hosts of two machines stole up to half of their CPU,
and `weir status` named nodes on both as slow. One of the 8 generators had a p99 of about 100 ms; it also ran the operator commands and the spare.
With 15 processes on a machine, 120 nodes missed the promise too, at 63 ms.

## Status and idle cost

`weir status`, the dashboard, `/metrics/cluster` and the repair commands travel along a spanning tree of the
[overlay that spreads views](../../docs/membership.md#the-metadata-log), so a node calls at most 10 of 1,000 others, on connections that are open
already. A relay that does not answer within 300 ms is bypassed. A node whose report is missing after 5 s is `unknown`, unless its
peers [show that it is down](../../docs/monitoring.md#health-codes).

One run each. The processes come from `weir cluster start --small --nodes 120 --partitions 2048` on one 8-core VM, which gives a node
about as many replicas as at 1,000 nodes. Simulated times count network and disk delays, and no CPU time.

| Measure | 120 processes | 120 simulated, 4,096 partitions | 1,000 simulated, 16,384 partitions |
|---|---|---|---|
| Start to full service | 91 s, limited by CPU | 0.5 s | 1.6 s |
| Replicas per node | 51 on average | 102 to 104 | 49 to 50 |
| Replication peers per node | | 10 | 10 to 12 |
| Nodes that an idle node contacts in 4 s | | 12 | 13 to 15 |
| Connections per node | 46 at the median; 159 at most, just after `cluster init` | | |
| Idle traffic per node | 200 packets/s, 17 kB/s with headers | 8.2 kB/s | 5.7 kB/s |
| Heartbeats per node | | 35/s | 34/s |
| Idle CPU per node | 4.1% of a core | | |
| RSS per node | 115 MiB | | |
| Replicas moved by a join | 49 | 98 | 47 |
| Epochs of that join | | 51 | 25 |
| `GET /v1/status` | 0.12 to 0.19 s, 116 kB | 6 ms | 34 ms |
| The same, a third of the nodes without power | | 2.4 s | 2.7 s, and exactly those are `down` |
| The Java client's slot table | | | 0.2 MB, against 3.6 MB for `CLUSTER SLOTS` (computed) |

[membership.md](../../docs/membership.md#the-metadata-log) has the size and the spread time of ring updates. An idle node's cost follows its own
replicas and peers: with 16,384 partitions, 410 replicas each, the 120 processes use 5.6 to 6.4% of a core and 285 MiB each, which
leaves 32 GiB no room for a load generator. At 2,048 partitions the VM is saturated by 1,600 writes/s.

```sh
mvn -Dquick -pl weir-sim -am test -Dtest=LargeClusterTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dscale.nodes=1000 -Dscale.partitions=16384 -DargLine=-Xmx12g
```
