# Using a whole host

## Problem

A node has one event loop and one directory. A host of 8 cores needed four hand-configured nodes, each of which planned with the same free space and filled the same disk queue.

## Options

These were compared by reasoning.

| Option | Outcome |
|---|---|
| Several event loops in a node | It reworks the clock, store and catch-up, and a failed disk needs partial states. |
| Several nodes in one JVM | One collector pause or heap exhaustion stops the host. |
| **A supervisor and one process per node** | Chosen. Each node pays for its own heap and compilation. |

- The node count is saved at the first start. Derived at each start, it would abandon nodes when the host has fewer cores.
- Dividing the free space inside the store's admission would break the reserve file, whose release would return only a share. Admission therefore uses the real free space with multiplied floors, and only planning sees the share.
- A host leaves in one ring update. Node by node, the first would move data to its neighbours on that host.
- `can-stop` judges the host's own quorums. `status --wait` needs the whole cluster, which a large one never offers.

## Cores per node

`benchmarks/host-rate 0 3 CORES 8` at 4ad615af, on 32 virtual AMD EPYC cores: overwrites of 1 KB JSON, 15 s of warm-up and 8 s measured, with the ahead-of-time cache. The configurations alternated, and every run read its writes back.

| Cores and nodes per host | Data on | Writes/s per host, in thousands | Server CPU per write, µs | Server CPU use, % |
|---|---|---|---|---|
| 2, 1 | tmpfs | 36, 59, 62 | 45, 21, 21 | 81, 63, 65 |
| 8, 2 | tmpfs | 77, 71, 74 | 37, 43, 40 | 36, 38, 36 |
| **8, 4** | tmpfs | 111, 115, 115 | 64, 50, 49 | 89, 71, 71 |
| 8, 8 | tmpfs | 86, 115, 102 | 91, 68, 76 | 97, 97, 97 |
| 2, 1 | One shared disk | 43 | 32 | 68 |
| 8, 4 | One shared disk | 38 | 45 | 21 |

Two cores per node is the best of the three. Six nodes and pinning were not tried.

**The target, 3.5 times the rate of 2 cores, is missed: the ratios are 3.1, 1.9 and 1.9.** The cause was not isolated. These are the candidates:

- One generator used 5.5 to 5.8 of its 8 cores, and three runs of two layouts ended at the same 344,000 writes/s in all. That suggests its limit.
- It does not explain the doubled CPU time per write. The large runs kept over 20 virtual cores busy and the small ones 6, so only the former need have shared physical cores.
- Each node of a large run had seen half as many writes after the short warm-up, and had smaller batches.

Separate machines would remove the first two. On a machine with 25 to 50% steal time, one host of 8 cores took 92,000 writes/s at 52 µs, and each of three hosts of 2 cores 18,000 at 59 µs. Those single runs prove no ratio.

## Question for separate hosts

On one machine, the hosts share a disk, a kernel and the generators' cores, so the ratio above may measure the machine.
Six hosts of 8 cores at 400,000 writes/s have the rate per host of 30 at 2 million, and six are the fewest that give each zone two.

1. What is the peak of six 8-core hosts over that of six 2-core hosts?
2. Which rate holds through the triple fault with a whole host sick, and what limits it?

Six hosts cannot show the goal's own case, because one sick host of six is in half of the partitions, and one of 30 in a tenth.
The question for 30 hosts: which of 0.5, 1 and 2 million writes/s holds through the triple fault?

## Results on separate hosts

Each figure is one run with sharded clients and mixed, skewed JSON. No floor probe and no earlier release ran on these machines. The six-host clusters ran `fd58b70d` without the ahead-of-time cache.

| Offered writes/s per 2 cores, no fault | Six 2-core hosts: accepted, %; p99, ms | Six 8-core hosts | Direct requests per write on the latter |
|---|---|---|---|
| 4,200 | 100; 14 | 100; 14 | 1.4 |
| 8,300, while the compilers were busy | 99.97; 266 | 95.7; missed | 0.6 |
| 12,500 | 100; 86 | 100; 161 | 1.0 |
| 16,700 | 98.3; missed | 98.4; missed | 0.02 |
| 25,000 | 74; missed | 54; missed | 0 |

The peaks are 111,000 and 394,000 accepted writes/s, a ratio of 3.5. In the triple fault at 8,300 writes/s per node, with twice the usual reads, the p99 was 189 and 217 ms.

Thirty hosts ran `26de3f31` through one fault of 190 s, with 60 s at each rate and 100,000 reads/s. No write was read back.

| Writes/s | Accepted, % | p50; p99, ms | Server CPU per write, µs | Busy; stolen cores of the median host | Direct requests per write |
|---|---|---|---|---|---|
| 500,000 | 99.9996 | 12; 44 | 194 | 4.6; 0.7 | 1.2 |
| 1 million | 99.9997 | 18; 109 | 117 | 5.4; 0.4 | 1.1 |
| 2 million | 59 | 614; missed | 125 | 6.2; 0.2 | 0 |

At least two hosts' disks were full at the end of the last row, which can account for part of its refusals.

**A loaded node looks like a congested link.** Clients move all writes to coordinators just when the nodes are saturated, which costs them more.
By reading, a probe reports its wait only from the socket read, so its time in the socket during a long pass counts as the link's delay. The overload rule of `DirectRouter` diverts writes too.
[The fix](client-stalls.md): the node reports the time since its sockets were last drained, the direct share uses the rest, and the flush interval uses the whole delay.
