# Background work: loop slices, thread priorities and three rate rules

## The problem

The scheduler had 858 lines, 30 constants, three modes and four minimum rates for recovery. It admitted *steps*, while the scarce
resources were the event loop's time and the two cores. Catch-up held the loop for 20 to 70 ms, and routine repair took all idle CPU time.

## The design

- `EventLoop.executeBackground` is a second queue. Scheduler steps, frames of background connections and completions of background
  readers go through it. A pass runs it for 1 ms, or for twice the foreground's time, and a foreground completion overtakes it between two tasks.
- A finished sync is answered at once. Before, it waited for the next 2 ms tick.
- Scan and repair threads run at nice 10, through the JVM's own priority mapping.
- One AIMD limit follows the foreground's delay. Recovery has a guaranteed rate. Routine work gets a share of the limit that falls
  with the clients' rate. The modes, the far-behind state and the queue states are gone.

[write-tail.md](write-tail.md) later replaced the length of the slice.

## Runs

All runs used 12 two-core virtual machines, 40,000 skewed mixed writes/s and two generators; a cell has both generators' write p99. The hosts withheld 1 to 30% of the CPU
time, and each row is one run. From the fourth row on, each node held 16 GB.

| Change | Healthy ms | Transfers copying, per second, ms | Fault ms | Healing ms |
|---|---|---|---|---|
| Release | 44 and 24 | | 58 and 44 | 96 and 69 |
| Slices, rules and immediate completions; no ahead-of-time cache | 50 and 39 | | 67 and 48 | 83 and 68 |
| Direct requests, with no tick and no commit interval | 60 and 43 | | 88 and 58 | 130 and 105 |
| Direct requests with both intervals; the worst machine replaced | 17 and 24 | 28 to 86 | 87 and 51 | 38 and 35 |
| Background threads and compilers at nice 15 | 14 and 20 | 15 to 30 | | |
| Nice 10 and 7; the guarantee backs off; a client fix | 14 and 17 | 12 to 21 | 65 and 33 | 27 and 24 |

The healing phases of the first three rows include the convergence check's reads; the later ones do not.

- **Slices and immediate completions lowered the median by 1 to 3 ms, and not the p99.** That run lacked the cache, so it does not isolate them.
- **Removing the tick was a wrong guess.** Every extra packet costs tunnel CPU time, and every extra wake-up waits for the host.
- **The loop waited for a core.** `schedstat` showed it running 40 to 60% of the time and runnable for another 35 to 55%, although the machine had idle time.
  That is why priorities helped where slices did not. Nice 10 has a weight of 110 against 1,024; `SCHED_IDLE`, which delayed safepoints by seconds, has 3.
- **The first 20 s of a fault set its p99.** [fault-latency.md](fault-latency.md) later found the cause in the transfers. Later seconds have 16 to 22 ms. Compiler threads take 10 to 22% of a core during the fault. Compiling without
  uncommon traps (`PerMethodTrapLimit=0`) did not help: its seconds ranged from 20 to 137 ms. With one replica out, every pause of either other one reaches the client.

## Mistakes in the rules

- A constant guarantee of 48 MiB/s kept running during a burst to 3 times the rate. It now halves while the delay is over the latency limit.
  The collapse in that burst had other causes, though ([direct-requests.md](direct-requests.md)), and this change's own gain is unknown.
- That backoff then held a restarted node at 8 MiB/s, because a cold JVM is always over the limit: a 2-minute outage took 66 s to repair, against the release's 51 s.
  No quorum waits for a node that is catching up, so the guarantee does not fall there.
- A slice of half the foreground's time made a forced removal take 56 s; twice that time, with 16 MiB of running steps, took 37 s.
- Maintenance first shared the routine rate, which falls as its work grows. Rows of expired keys accumulated. It now has the whole limit.
- Compilers at nice 7 slowed a cold start. After a restart of all nodes, four pairs of runs had 15 to 17 bad seconds with it and 9 to 13 without. They keep the normal priority.

## Recovery at the disk's speed

The guarantee was capped at 96 MiB/s, and above it recovery followed the limit that halves at 5 ms. The bound in the disk model of `SchedulerTest` had therefore been lowered from the
first release's 380 MiB/s to 290. Recovery now has its own limit again, which halves only above the latency limit.

That limit alone would fill the disk's queue until it halves. The running steps are therefore bounded by 4 MiB, not 16, which is 10 ms of that disk. The model then gives over 380 MiB/s at a p99 under 15 ms.
A node that is filling keeps 16 MiB and has no limit, as long as its peers are usable and its disk is not slow. Transfers get up to 24 MiB/s of the recovery limit at each source.

With that guarantee the baseline never learned a new latency, because it learned only near the floor. It now also learns when the limit is at its floor and only that guarantee is in use.
