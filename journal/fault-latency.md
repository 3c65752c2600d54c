# What sets the p99 in the triple fault

## Problem

With 16 GB per node, the write p99 was 33 to 47 ms in the triple fault, and worst in its first 20 s. The explanation on record was that the JVM recompiles the write path then.

## Method

Twelve 2-core virtual machines held 14 to 22 GB each, and two 4-core generators sent 40,000 skewed writes/s. The hosts withheld up to 50% of a core
from a server and up to a whole core from a generator, and that changed by the minute. Two whole runs of one build differ by more than most changes do.

So each run compared its variants **second by second**: all machines derived the variant from the wall clock, in a shuffled order, and each variant got 14 to 33 s of the
fault. A temporary patch kept a histogram per stage and second. A sampler read each thread's run and wait time from `schedstat`. A figure for a variant
is the median of the generators' per-second p99, unless it says otherwise.

## Wrong guess: recompilation

With the ahead-of-time cache, a node hit 9 to 29 uncommon traps in the fault's first 10 s, mostly in sorts and in repair. The optimizing compiler used 3 to 8% of a core then,
as in the minute before. The generators hit 8 to 14 traps.

**The bad seconds are those in which the transfers copy their first halves.** With 16 GB per node that takes about 25 s, of which 10 to 13 fall into the fault. A source then makes 3,000 to 13,000
random reads per second beside its full repair. On empty nodes the same copy takes 2 s, which is why 120 empty nodes had a lower p99 than 12 full ones.

| Background threads' CPU time, % of a core | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
|---|---|---|---|---|---|
| Writes that took over 10 ms inside the node, five slower machines, % | 0.5 | 1.6 | 3.2 | 5.3 | 6.6 |
| Their steal time, % of a core | 3 | 7 | 10 | 12 | 14 |
| The same writes on the six faster machines, % | 0.2 | 0.3 | 0.5 | 0.7 | 1.2 |

Steal time rises with a machine's own demand, so part of it is caused by the node. A quarter of the keys need both remaining replicas in the fault, so one such machine sets the p99.

## Where the time goes

Direct writes of a healthy cluster with 16 GB per node, beside a full repair, with the first two changes below. A stage's p99 is that of its own samples, so the column does not add up.

| Stage | Median, ms | p99, ms |
|---|---|---|
| The generator's 1 ms tick and its queues | 0.8 | |
| The client's batch delay, by calculation | 1 | 2 |
| Both directions of the tunnel and the client's reading, as the remainder | 2.5 | |
| The server's next poll of its sockets, as half and all of the time between polls | 1 | 3.9 |
| Parsing, merging and the wait for a commit | 0.5 | 3.1 |
| Waking the log thread | 0.1 | 0.9 |
| Writing and syncing | 0.4 | 2.4 |
| Waking the event loop | 0.1 | 1.4 |
| **One replica, from receipt to reply** | 1.1 | 5.9 |
| **One replica, as the client sees it** | 5.6 | 14.6 |
| **The write, from its scheduled time** | 6.5 | 12.7 |

Young collections take 5 to 8 ms, 0.4 to 0.7 times a second. In a run whose p99 was 17 ms, 10 seconds of the fault had a p99 over 30 ms. No healthy server had a write over 51 ms in
them, and in 6 none had a write over 22 ms, so the tunnels or the generators' machines had paused.

**Reads are not slower than writes.** One key takes 0.4 ms in the server and 5.4 ms at the client, like a write. The benchmark reads 90% of its keys in batches of 20, and gives each
the time of the slowest. A coordinated read also waits for its connection's earlier writes to the key, as the protocol promises. With Zipf keys that adds a write's latency to most batches.

## Changes

"Copying" is the triple fault with transfers that do not hang, so that its worst part lasts for the whole run. Each cell is one run.

| Change | Triple fault p99, ms | Copying p99, ms | Kept |
|---|---|---|---|
| A 0.3 ms time slice for the event loop and the log, lookup and read threads | 15.3 to 14.4, and 15.2 to 14.0 | 26.9 to 25.9 | Yes |
| A commit starts in the pass nearest to its due time, also while its timer is set | 15.7 to 13.8 | 28.6 to 27.5 | Yes |
| While quorums require the node, one slow write halves the background limit | | 21.2 to 17.9 | Yes |
| A background slice of 1 ms, unless the backlog has lasted 20 ms | 13.8 to 13.2 | 17.9 to 16.4 | Yes |
| Background readers at nice 15 | 13.8 to 14.5 | 16.4 to 15.6 | No |
| The same at nice 19 | | 27.5 to 24.3 | No |
| The same and the compilers under `SCHED_IDLE` | 14.4 to 13.5 | 25.9 to 25.1 | No |
| The same under `SCHED_BATCH` | | 25.9 to 26.0 | No |
| Foreground threads at nice -10, which needs a privilege | 15.3 to 14.5 | 25.9 to 23.3 | No |
| RocksDB's threads at nice 19 and checkpoints at nice 10 | | 27.5 to 30.0 | No |
| A commit in every pass | 15.3 to 14.4, 15.2 to 14.6, and 15.7 to 14.0 | | No |
| A batch interval and a commit interval of 1 ms | 15.3 to 14.1 | | No |
| Neither interval | 15.3 to 14.8 | | No |
| Those at 1 ms, and a client batch delay of 1 ms | 15.3 to 16.1 | | No |
| The limit halves at a mean delay of 2.5 ms, not 5 | | 28.6 to 29.2 | No |
| One slow write halves the limit, with the transfers' guarantee and the fast increase | | 27.5 to 27.6 | No |

- **Time slices.** With a slice shorter than the running thread's, a waking thread preempts it at once. The experiment also gave the collector's threads that slice; the product does not.
  The loop's p99 delay after a sleep fell from 1.1 to between 0.6 and 0.9 ms. An earlier trial on an oversubscribed machine had shown nothing.
- **Commits.** The loop runs timers only in a pass. A timer that was due just after a pass waited for the next one, and while it was set no write checked the time. The p99 of a
  commit's wait fell from 4.4 to 3.1 ms, for 9% more syncs. A commit in every pass reaches 2.4 ms, but takes 20% more syncs with direct writes and twice as many with coordinated ones.
- **The rate rule.** The limit followed the mean delay of two intervals, which stayed under its 5 ms while 5% of the writes took over 10 ms. A stricter limit alone changed nothing, because
  transfers kept their guaranteed rate. The same copying costs a healthy cluster only 1 to 2 ms, since a quorum hides one node's pauses. So the rule applies only while a replica is cooled down.
  In the paired run it took 18% of the transfers' bytes, 14% of the comparisons' and 1% of the rebuilds'. The limit carries over between seconds there, so these shares are lower bounds.
- **The background slice** was twice the foreground's elapsed time. After a preemption of 5 ms, the loop so ignored its sockets for another 10.
- **Lower priorities help, but are unsafe.** With three nodes, a generator, continuous repair and two busy loops on 2 cores of a loaded machine, nice 19 delayed a safepoint by 4.7 s.
  The same test at nice 10 and 15 did not form its clusters, so it says nothing about them.
- **Shorter intervals** lower the median by 0.8 to 1.4 ms, and cost 5 to 8% of a core. Their p99 was no better than with the commit change alone.
- One collector thread made young pauses longer on five of six machines.

## Whole runs

"Before" and "after" are one build with the four changes off and on. The last row is the merged build, with a fault of 60 s instead of 45. The rows are in the order of
the runs, with 16 to 21 GB per node, and merge both generators. The healthy phase runs beside a full repair. Healing is 15 s, in which the transfers stay hung. Figures are in ms.

| Build | Healthy p99 | Fault p50 | Fault p99 | Fault p99.9 | Fault read p99 | Healing p99 | Trees rebuilt in the fault | Highest steal time of a server in the fault, % |
|---|---|---|---|---|---|---|---|---|
| Before | 14.0 | 7.5 | 23.9 | 51 | 20.5 | 25.6 | 736 | 48 |
| After | 12.7 | 7.0 | 17.0 | 30 | 16.6 | 15.5 | 676 | 23 |
| Before | 24.4 | 8.4 | 22.8 | 45 | 20.4 | 18.7 | 696 | 41 |
| After | 20.7 | 8.3 | 26.4 | 82 | 23.7 | 38.4 | 598 | 49 |
| Merged | 18.6 | 7.1 | 18.3 | 33 | 17.4 | 23.3 | 762 | 50 |

**These runs do not separate the builds; only the paired seconds do.** In the third and fourth, one generator lost a whole core to steal time while healthy. In the fourth, one server lost
81% of a core for 12 s, and the p99 was about 17 ms until then. No run lost more than 4 of its fault's writes to errors. The changes cost 8 to 14% of the rebuilt trees.
The release was not run on these machines.

## Compiler options

Four sets of options rotated over the 12 nodes in four runs of 86 s, at 12,500 new keys per second and node. Each figure is a mean of 12.

| Options | Optimizing compiler, CPU seconds after a start | Warm event loop's CPU time |
|---|---|---|
| Default | 14.2 | |
| `FreqInlineSize=100` | 10.3 | +4% |
| No loop optimizations | 12.5 | +3% |
| Both | 9.1 | +6% |

The loop's CPU time in the first 30 s was not lower with any of them, and the default reached a p99 of 13 ms within the warm-up. It stays. `AOTCompileEagerly` changed nothing in one local run.

## Coordinated requests

Before the changes, coordinated writes had a median of 11.6 ms and a p99 of 38 ms beside a full repair, and 13.2 and 48 ms in the triple fault. The nodes were 145% busy,
with 60% in the tunnels. The event loop waited for a core about as long as it ran. No interval helped: without any, the fault's median fell from 13.7 to 11.8 ms, and its p99 rose from 39 to 43.

The four changes together took the fault's p99 from 39.7 to 38.1 ms in paired seconds, and left the healthy one at 43 ms. The merged build had 48 ms healthy and 52 ms in the fault, on noisier hosts.
**The target of 30 ms is missed.** A coordinated write passes through two loops' intervals and four tunnel crossings, and no quorum hides its coordinator's pauses.
Not tried: treating a node that coordinates much of its load as required, which would slow its transfers for good; and any run without a full repair.
