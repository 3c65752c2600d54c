# Fault tests on real processes

The simulator runs the core alone. Storage, RocksDB, Netty, the launcher and the Java client meet only in real
processes, so these tests inject faults from outside them.

## Network faults

| Option | Result |
|---|---|
| Network namespaces with `tc` | Reasoned only. Real packet loss, but it needs privileges that a CI job may lack. |
| A TCP proxy on a second loopback address, which the nodes advertise | Chosen. It reads the dialler's name and traffic class from the peer hello. It adds about 0.8 cores at 2,000 writes/s. |

The first proxy kept every connection attempt of a partition and delivered them all on healing, which no network does.
It now drops a dial that timed out.

## Wrong guesses about the test setup

- **The first timing runs failed without any fault.** Six new JVMs at 2,000 writes/s used 6.7 of 8 cores, and the
  baseline p99 was 98 to 130 ms. With `-XX:TieredStopAtLevel=1` it was 9 to 13 ms in the same scenarios, so the nodes
  run that way. The tests therefore do not exercise the optimizing compiler.
- **The convergence sweep was 25 times the load.** At 50,000 local reads/s, writes beside it had a p99 of 63 to 150 ms.
  With timing checks it now samples 1/8 of the vehicles at 6,000 reads/s, and `repair verify` then compares everything.
  Both changes were made at once; the limits did not change.
- **`DISK_SLOW` is relative to the other nodes.** On a machine with a load average of 150 it came and went, so the
  scenario waits for the code during the fault instead of sampling it once.
- **A corrupt index stops the node.** The scenario first assumed an automatic refill. The node exits and names the
  remedy, and the scenario now follows that.
- **`SUPERSEDED` for a delete looked like a wrong answer**, once in each of three long runs. A read does not list
  tombstones, so the checker did not know that a later context had covered the delete before its hedged copy arrived.
  The checker now accepts that for a delete alone. In two further runs with three times the
  multi-writer traffic, the new rule applied 11 times.

## Measured

On 8-core virtual machines, 6 nodes, 2,000 writes/s. Each figure is the worst phase's write p99, from one run.

| Scenario | Scale | Baseline | Fault |
|---|---|---|---|
| Rebuilds blocked on two replicas | 1 | 3 ms | 36 ms |
| 64 trees per node rebuilt after a restart | 0.25 | 3 ms | 13 ms |
| 2-minute outage and its replay | 1 | 14 ms | 32 ms |
| 1 Mbit/s on one node, with full repair | 1 | 7 ms | 22 ms |
| Slow disk while repair streams to it | 1 | 4 ms | 12 ms |
| All file I/O of one node blocked | 0.25 | 5 ms | 17 ms |
| Transfer hung halfway, then forced | 0.25 | 8 ms | 19 ms |
| Triple fault | 0.25 | 3 ms | 11 ms |
| Rolling restart | 0.25 | 7 ms | 46 ms |
| No metadata quorum | 0.25 | 11 ms | 40 ms |

Letting writes pass earlier reads on an unordered connection cut the write p99.9 from 1,483 to 28 ms while reads were
blocked on two replicas, and from 1,270 to 28 ms during a partition.

## Latency after a partition heals

After 60 s split in half, all six nodes catch up at once. The write p99 of the next 6 s was 52, 59 and 65 ms in three
runs (the last after a 15 s partition), and 111 ms on a busier machine, so that scenario failed its throughput check.
Handoff and catch-up back off only when the mean local latency passes `scheduler.latency_limit_ms` (20). Three
alternating runs on a later build, with a quieter baseline, gave 36 ms at a limit of 10, 42 ms at 20 and 36 ms at 10,
and all converged in 6 to 7 s. That is too little evidence to change the default. The check remains, and it can fail
on 8 cores.

## Planted bugs

| Bug | Result in the quick set |
|---|---|
| The log is not synced | Caught: writes were acknowledged while every sync was blocked. |
| Every replica counts as caught up | Missed at first, because a replica with the data always answered too. The scenario now suspends those replicas, and catches it. |

## Soak

30 minutes at 1,000 writes/s, with a 60 s TTL and a fault about every 20 s. Of 1.8 million writes, 99.999% were accepted
and none was lost. On the node that was never restarted, from minute 5 to the end: 26,000 to 30,000 keys, 109 to 119
file handles and 140 to 165 MiB of disk. Peak RSS rose from 157 to 180 MiB. That is inside the test's tolerance but not
flat, so a second run took heap histograms: the live heap was 12.9 MB after 4 minutes and 11.7 MB after 17. The growth
is outside the live heap, and its source was not identified.
