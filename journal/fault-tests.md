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

- **Three checks were eased after timing failures**, on a machine with a load average above 100. Nodes ran with
  `-XX:TieredStopAtLevel=1`, convergence was checked for 1/8 of the vehicles (1/16 in one soak), and `DISK_SLOW` was
  awaited instead of sampled. All three are undone; see "Restoring the strict checks".
- **A corrupt index stops the node.** The scenario first assumed an automatic refill. The node exits and names the
  remedy, and the scenario now follows that.
- **`SUPERSEDED` for a delete looked like a wrong answer**, once in each of three long runs. A read does not list
  tombstones, so the checker did not know that a later context had covered the delete before its hedged copy arrived.
  The checker now accepts that for a delete alone. In two further runs with three times the
  multi-writer traffic, the new rule applied 11 times.

## Measured with the eased checks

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

## Restoring the strict checks

Nodes run with the launcher's JVM options, and every copy of every acknowledged key is read. The review found further
gaps, now closed:

- The keys that a scenario writes itself, up to 300,000, had no convergence deadline.
- Open-ended waits were one phase, so "every 30 s" did not hold for them.
- The random faults and the soak had no throughput check.
- Nothing tested the bound on repair bytes to a slow node, or the age and error text of a failing handoff.

Three things differ from the first version of the tests, each chosen after a failure. No limit changed.

| Change | Evidence |
|---|---|
| The warm-up takes 60 s, not 10 s | Without any fault, the p99 was 5 to 126 ms after 13 s and 4 to 13 ms after 53 s. |
| The sweep is spread over 35 s, not run at 50,000 reads/s | At that rate it left at most 12% of the CPU idle. Of the first 12 scenarios 9 failed, 7 of them with 61 to 100 ms in the phase of the sweep. |
| One sweep runs during the warm-up | Both 5-minute scenarios had a p99 of 54 ms in the sweep's phase, all from its first 3 s, when every JVM compiled the local read path. |

The generator's JVM also has the heap options of `weir bench`.

### Results

All 36 scenarios ran once at full length through Maven, each alone on an 8-core virtual machine, before the third change.
26 passed. The other 10 missed only the 50 ms limit; none lost a write, gave a wrong answer, converged late or missed a deadline.
In the failures that were traced, at most 11% of the CPU was idle during the worst seconds, 20 to 50 threads were runnable, and
user time was high. Six nodes of 2 cores and a generator need 14 cores, so a compiling JVM slows all the others here.
The hosts also withheld up to 8% of the CPU time, and the baseline p99 varied from 2 to 42 ms.

Nine of the ten ran once more after the third change, on later builds and mostly on other machines. That change concerns
only the sweep's phase, so the passes of the rolling restart and the flipped bit may be noise.

| Scenario | Worst checked p99, ms | After the third change | Phase of the miss |
|---|---|---|---|
| All nodes restart and rebuild 64 trees | 158 | 142 | The first 12 s of six new JVMs |
| Random faults | 215, with 9 phases over the limit | Not run | Single faults and recoveries |
| Failing handoff | 98 | 59 | Two nodes killed, beside a bulk write of 40,000 keys |
| No metadata quorum | 58 | 61 | Three nodes start at once |
| Cluster split in half | 101 | 59 | Healing |
| 1 Mbit/s | 55 | 37 | The sweep |
| Slow disk under repair | 54 | 29 | The sweep |
| Stalled disk | 55 | 26 | Healing and the sweep |
| Rolling restart | 52 | 26 | The first restart |
| Flipped bit in the log | 77 | 31 | The restart |

A missed latency limit used to skip the hint, `repair verify` and ownership checks, so the throughput check now runs last.
Those three checks have therefore not run at the end of the random faults or the failing handoff.

Counting each scenario's latest run, 31 of 36 then passed, and five failed with 142, 215, 61, 59 and 59 ms. That count included second runs.
The slowest reply took 1,983 ms, and the triple fault had a p99 of at most 36 ms.

### One run of every scenario at `4c50056`

No scenario was repeated. 26 of 36 passed; [the manual](runs/fault-tests.md#results) lists the failures. That equals the first
run's count, so the 31 above overstated the state: the 1 Mbit/s, slow-disk and flipped-bit scenarios had passed their second run and failed again.
The run predates `2e78a68`, which changes one condition in the collection of tombstones.

One failure was not about latency. `writeThroughRolledBackOrEmptyNodeIsKeptAsSibling` got `UNAVAILABLE` after 501 ms from a node that
had an empty directory and had listened for about a second. The node had the ring, and a write waits 375 ms for a confirmed clock, so that is the likely cause, but the test
does not keep the error text. The machine had 10% steal time over the scenario. The answer is explicit and documented. It is open, and the test is unchanged.

Four of the five earlier failures also ran once on 18 cores at `2ef174a`, beside other load:

| Scenario | Result | Worst checked p99, ms |
|---|---|---|
| Failing handoff | Failed, in the 1.8 s of the two kills and the bulk write | 51.2 |
| All nodes restart and rebuild 64 trees | Passed | 28 |
| No metadata quorum | Passed | 24 |
| Cluster split in half | Passed | 16 |

### Independent review of the changes after failures

A model that wrote none of the four changes read their diffs and the logs of the run at `4c50056`. The old variants were not run again.
No change weakens the durability, deadline or 60 s convergence checks. Two ease the latency check.

| Change | Verdict | Reason |
|---|---|---|
| 60 s warm-up, not 10 s | A correction, with less coverage | The old baseline was invalid: with no fault, the worst second of 10 to 15 s had a p99 of 50 ms or more in 17 of 35 clusters (median 42 ms), against 0 of 35 at 60 to 65 s (median 5 ms). The limit, rate and faults are the same, and there are more keys to check. A fault on a new cluster is no longer tested, and nothing replaced that. |
| Sweep over 35 s | As strict for convergence, **eased** for latency | Every copy must still be confirmed by 60 s; an unfinished sweep does not pass. 50,000 reads/s were the checker's load, 25 times the scenario's, so removing them is right. But the phase after healing lasts as long as the sweep, so it grew from several seconds to 30 s, which dilutes the peak at healing. 5 of 25 passing scenarios had a second of 50 to 98 ms in it. Reads and shared writes also pause for longer. |
| One sweep in the warm-up | **Eased** | It moves real server latency out of a checked phase, and followed two results of 54 ms. The worst second of 30 to 35 s had a p99 of 50 ms or more in 14 of 35 clusters, against 2 of 35 at 20 to 25 s. The checker causes that load, which is a fair reason, but a user's first burst of local reads would do the same. Both scenarios failed again with it. Its own verdict is discarded. |
| The slow disk's backlog after the warm-up | As strict as the first version | The node misses 100,000 keys and at least 15 s of load, as it did with the 10 s warm-up, and the baseline is now a healthy cluster. The version in between had 65 s of load as a side effect. |
| `63859e8`: back off failing retries | A correction, as strict | A copy counts only when a read confirms it before the limit, so later retries cannot turn a late copy into a pass. They can turn `FAIL` into `INCONCLUSIVE`, which the tests reject too. The node that catches up gets fewer reads, so times from before and after are not comparable, and "last seen behind" is a weaker lower bound. |

A separate checked phase for the first 10 s after healing would undo the dilution. It was not built.

### JVM options against the compile bursts

A fault takes branches that no node has taken before, so all of them deoptimize the write path at the same moment.
Each figure is the worst phase's p99 in one run at scale 0.25. Figures in one column and with the same letter share a machine.

| Option | Partition heals | Rolling restart | All nodes restart |
|---|---|---|---|
| None | 145 (a), 88 (c) | 29 (a) | 157 (at scale 1) |
| Compiler threads at nice 19 | 61 (b) | 37 (b) | 117 |
| `-XX:ActiveProcessorCount=2` | 62 (b) | 25 (b) | |
| Both | 72 (a) | 22 (a) | |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 42 (c) | | |
| Those with nice 19 | 34 (b) | 23 (a) | |
| All three | 56 (a) | 19 (b) | |

Only the trap limits helped clearly, though the first run on machine c had a noisier baseline (16 against 4 ms). They cost CPU at
saturation. With 3 nodes of 2 cores, six alternating pairs gave these µs per write without and with them: 49/59, 48/52,
62/59, 49/59, 81/78 and 63/66. The three fastest pairs lose 9 to 21%, all the time, to gain a few seconds after a fault,
so the launcher does not set them. With them, the blocked-rebuild scenario still failed once, at 63 ms. Not measured: the same scenarios
with 2 cores for each node.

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
is outside the live heap, and the next runs found its source.

| Run, with native memory tracking | RSS of the node that is never restarted | Cause |
|---|---|---|
| Default JVM options, 2,000 writes/s, 30 minutes | 891 MiB at minute 3, 898 at 12, 899 at 30 | The code cache grew from 41 to 52 MB and levelled off. |
| `--small`, 1,000 writes/s, stopped after 39 minutes | 150 MiB at minute 3, 188 at 33, linear | The serial collector expanded the old generation by 0.9 MB a minute instead of collecting it. A forced collection left 14 of 40 MB. The 192 MiB heap limit bounds this. |

Neither is a leak. The first run passed every check, with a write p99 of 4 to 23 ms in each 30 s and 5.3 million copies
confirmed in 46 s. The RSS tolerance was 15% plus 32 MiB, which is 167 MiB with a pre-touched heap. It is now 32 MiB.
A 24-minute run on a later build also passed, with 915 to 920 MiB and a p99 of at most 40 ms.

The run at `4c50056` failed the latency limit in 2 of 60 phases: 78 ms with 37% steal time, and 51 ms with 12%. It read back 1.8 million keys and
confirmed 5.4 million copies in 35 s. The maxima of the middle and last thirds, computed from its samples, were 868 and 877 MiB of RSS, 124 and 124
file handles, 158 and 155 MiB of disk, and 60,372 and 59,191 keys.

## The two easings are undone

The sweep in the warm-up is removed, and the first 6 s after healing are a phase of their own, as long as the peak that was first seen there.
The sweep is still spread over 35 s. The whole set has not run in this form. The half/half scenario has, once, on 18 cores, and passed with a p99 of 24.6 ms in that phase.

## Independent review of the test changes after `acaedfa`

A model that wrote none of these changes read their diffs. It did not run the old variants, or the new tests without their fixes.

| Change | Verdict | Reason |
|---|---|---|
| `063236e`, `ReadQuorumTest` | Stricter | It required `OVERLOADED` of one read, and now of 23. The limit of 13 finished reads is the same. |
| `063236e`, `ExchangeTest` | **Eased**, now bounded | The 30 s without a listing start 12 s later, and nothing checked those 12 s. They must now list fewer than the 2,000 keys of one replica; the test's seed lists 10. |
| `weir train` before the timed scenarios | Same limits, less coverage | Limits, rates and faults are the same, and the installation guide has the step. But no scenario now times a JDK 25 node without the cache, the configuration in which 9 of 36 missed 50 ms. A pass says nothing about it. |
| `f012bf7`, sequences on the convergence node | As strict for missing writes, **eased** for values | Outside the sample it compares a key's highest sequence, so a wrong value or a leftover sibling there passes. The sample and the shared keys are still read in full. Not restored: 2 million value reads competed with the catch-up. The fault scenarios do not use this option. |
| `f012bf7`, a mismatch counts only on a current replica | A correction | The new replica's copy is read in a further pass, and a failed lookup counts the mismatch. Its test rejects only `FAIL`, so `INCONCLUSIVE` passes it. |
| `3f7ec46`, the paused scan and slower retries | As strict for convergence, less load | `PASS` still needs every copy confirmed within the limit. A node that catches up gets fewer reads, so its times and latencies are not comparable with earlier runs. "Last seen behind" is a weaker lower bound. |
| `cff52b2`, the promise check's reader | As strict | Every copy is still read, and again until it is final or the deadline passes. Only the order and the pace changed. |
| `PipelineTest`, `KeyStateTest`, `Keys`, `Programs`, the simulator's `Workload` | As strict | A new error text, a moved constant and refactorings. |

## With the ahead-of-time cache

While the [cache](aot-cache.md) and the faster recovery were being built, the hardest scenarios ran on 8-core VMs. Each figure is one run's worst checked p99 in ms. These runs
decided which scenarios got 16 cores in the [final run](runs/fault-tests.md#results); they were made before it, and no limit, rate or fault was changed.

| Scenario | Cache | Cache and idle compiler | `cfe131e`, with 2 to 8% steal time |
|---|---|---|---|
| All nodes restart and rebuild 64 trees | **129** | 42; **76**, and the check of the copies timed out (5% steal time) | **52** |
| Failing handoff | **54** | 45; 40 | **64** |
| No metadata quorum | 48 | 47 | **63** |
| The split in half | | 48 | **77** |
| 1 Mbit/s | | **83** | |
| Slow disk under repair | | 48 | |
| A transfer hangs halfway | | | **61** |
| The 2-minute outage | | | 41 |
| Random faults | **117** | **74**; **77** on 16 cores beside builds | **77** |

In the misses that were traced, other than the random faults, the 8 cores were nearly all busy, and the load generator's own compiler often took 1 to 1.7 of them.

### The phase that failed every time

The random faults missed the limit in the same phase in all seven runs, on 8 cores and on 16: the 0.1 s between the end of three overlapping faults and the start of the convergence check.
I suspected the client's hedging, and then the reads that all complete when a paused node resumes. A log of slow writes showed that healthy coordinators had stalled,
and per-second profiles showed why. The scenario asks for `/v1/status` at that moment, and the node that it asks had just restarted. Its first status spent 60 ms on the event loop
while Jackson built its deserializers and the JDK its constructor accessors. The other nodes' first encoding took up to 14 ms.

A node now encodes and decodes its own report once at start-up, on another thread. That phase then had 17.7 ms. The same run failed in two other phases, with 50.2 and 50.9 ms, while the
host withheld 22 to 25% of the CPU time and a training run used the same disk. It was not repeated, so the scenario has no pass in its present form. Other JSON messages still pay their first use on the loop.

## Five failures before 0.2.0

All 36 scenarios ran on 8-core VMs after the rewrite of repair, collection and the client's request path. Five failed.
The [later rounds](runs/fault-tests.md#rounds-for-020) are recorded separately.

**The failing handoff was not reported.** The returning node deferred every offer while it pulled, so no offer failed, although each pull was
cut after 1 MB. A node now defers nothing for 5 s after a pull from a usable source failed. That alone passed 3 of 4 runs. In the fourth, the node had
all its data after 4 s, and the longest series of failures was 2.98 s. The reports also showed that a failed probe and a successful one erased a series,
which hides a link that keeps failing. The end of an outage now only hides the series. The cost: one failed offer within 15 s of an outage raises the check briefly.

**Replies came after 2 s when all nodes restarted, one of them empty.** The check of each node's own replies is new. A log of late replies and of the
loop's stalls showed three causes. The runs in this table had that log and a 15 s warm-up.

| Build | Runs with late replies | Latest reply |
|---|---|---|
| Before | 4 of 4 | 2.75 s |
| Waiting reads expire, and the startup queue releases 64 requests per task | 10 of 10 | 2.44 s |
| Deadlines also shorten with the loop's lag | 6 of 14 | 2.52 s |
| The compilers also have normal priority | 1 of 8 | 2.04 s |

1. A read that had waited for a write was queued behind younger reads, which filled the connection's window until their own deadlines. Ordering the queue by age
   would not have been enough, and letting such reads bypass the window would unbound their memory. The connection's tick now fails them.
2. The startup queue ran all its requests in one task, which took 0.5 to 0.9 s in a cold JVM. I expected these two fixes to be enough.
3. Seven cold JVMs on 8 cores have passes of 200 to 500 ms, and a request waits up to three of them beside its 1.5 s. `DeadlineMargin` subtracts that.

Compilers at nice 7 prolonged the cold phase in all 8 alternating pairs: 12 to 18 s with errors or a p99 over 150 ms, against 7 to 16 s. Stack samples of the remaining stalls
are flat; the largest part, a fifth, is the JSON codec. A single pass of over a second can still make a reply late.

**Two tests had lost their premise.** Each replacement keeps its limits, and was reviewed independently.

- A deleted value without a TTL now leaves a [permanent marker](markers-and-bounds.md), so the wait for its collection could not end. I first suspected that the collector starves sparse
  partitions; decoding the context showed the bound. A second key with a TTL now covers collection, and both keys go through every other check.
- Nodes whose disks were filled once reclaimed about 100 MB each and went on accepting writes. The test now takes the freed space again before each attempt.

**The 64-tree restart had a p99 of 57.6 ms** in the first 6 s of the convergence check. Nothing was changed for it.

## A late reply that was the test's own

The loss of all processes once failed before its restart: 20 HTTP writes to nodes with blocked syncs took 1,882 to 2,023 ms, against a deadline of 1,500. They were the test JVM's first use of
`java.net.http`. On a busy machine, 20 such writes to a healthy node took 352 to 506 ms from a cold client, and 97 to 346 ms after one earlier request. `Keys` now sends one `GET /v1/node` first.
The limit is unchanged, and the node's write route is still cold.
