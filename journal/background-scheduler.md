# Background scheduler

## Problem

A restart can start 64 tree rebuilds at once, next to handoff, catch-up and garbage collection. They share one disk and one
event loop with client writes, whose p99 must stay within 1.5 times its healthy value. The same work must run at hardware
speed on an idle node and must never stop, or replicas do not converge and the log fills the disk.

## Options

The figures come from the model in `SchedulerTest`, not from hardware: a 400 MiB/s disk that serves requests in order, 10,000
client records/s with a healthy p99 of 3.0 ms, and 64 rebuilds in 256 KiB steps, for 30 simulated seconds.

| Option | Client p99 | Background rate |
|---|---|---|
| No throttling (`scheduler.mode=unthrottled`) | 43.9 ms | 390 MiB/s |
| Fixed 32 MiB/s (`scheduler.mode=fixed`) | 3.1 ms | 32 MiB/s, also when idle |
| AIMD, tokens handed out every 10 ms | 5.4 ms (1.8x) | 146 MiB/s |
| AIMD, each step started when its tokens are due (chosen) | 3.8 ms (1.28x) | 280 MiB/s; over 380 when idle |

The wrong guess was that the rate is what matters. With a 10 ms timer, several steps started together and a client write
waited behind all of them. The interval's mean barely moved, so the controller did not react, and the tail missed its target.
Even pacing lowered the p99 and nearly doubled the background rate, with no change to the controller.

## Recovery needs its own rate

Measured on real processes (6 nodes of 2 cores on one shared machine, 20,000 history writes/s, one node returning from an
outage): with one rate for all classes, the returning node repaired 8,000 to 15,000 keys/s, too slow to converge in 60 s after a
2-minute outage. Unthrottled it repaired 25,000 to 33,000 keys/s, and the client p99 went only from 19.3 to 21.6 ms, because a
quorum does not wait for that node. Handoff and catch-up therefore have a second AIMD rate that falls only at the absolute
limit. Relaxing the one shared rate instead would let rebuilds run unthrottled whenever a sick host causes hints.

The exchange later joined them: after a pause or a network partition it does all the repair, and it ran at a rebuild's rate. The
recovery rate now falls only after three intervals over the limit, because one garbage collection pause spoils up to two.
anti-entropy.md has the measurements.

## Decisions that were only reasoned about

- **The signal is the mean of a 50 ms interval, against a learned baseline.** A fixed target is wrong for most disks. An
  interval has about 500 samples, too few for a stable p99. The rate halves above 1.25 times the baseline plus 0.5 ms.
- **The baseline learns only while background work is near its floor.** Otherwise it would follow the damage upwards. If the
  client load rises, the rate falls to the floor, the baseline learns the new level, and the rate recovers.
- **An absolute limit of 20 ms applies too**, or a slow disk would become its own baseline and take repair at full speed. A
  stalled disk yields no samples and would look idle, so an overdue sync counts as congestion.
- **A decrease halves the rate in use, not the limit.** After an idle period the limit can be far above the disk's speed, and
  halving it would take several intervals to have any effect.
- **Strict priority, plus a floor and one slot per class.** Weighted sharing would give a rebuild bandwidth while hints with
  one copy wait. Priority alone starves the last class, and shared slots alone let one stuck class stop all others.
- **The maintenance floor is 512 KiB/s times 4096 to the power of the backlog.** It is negligible until the backlog is real
  and above any disk's speed when writes are about to suffer. It is charged to the shared rate, so repair yields first.
- **Client admission is not coupled to the scheduler.** A client write never takes a token or a slot.

## One limit for each urgency

Per-second samples of the limits, on four nodes in one 8-core VM and on six 2-core VMs, showed two faults.

- **The recovery limit controlled nothing.** Light work that waited for one token counted as throttled, so the limit grew to 3 to
  10 GB/s on a healthy node. The suspicion that it sat at its floor during a slow catch-up was wrong. A limit now stays within
  16 MiB/s plus 1.5 times the rate in use, and falls from the mean of 4 intervals, which one pause does not reduce to zero.
- **The shared limit followed noise.** On a healthy loaded node it moved between 1 and 40 MB/s, because one interval 25% above the
  baseline is common. That suits a rebuild, but transfers had the same limit.

Recovery and transfers now yield only to three slow intervals in a row, and keep 3 times and 1 times the node's own write rate
unless the absolute limit is exceeded. The latency may have a cause that backing off does not cure, such as a compiling JVM, and a
backlog grows at the write rate: at 3 times that rate a 2-minute outage takes 40 s.

| Change | Its own effect, one run each |
|---|---|
| Spare copies are offered once a second, not every 100 ms | Admitted background work on a fallback fell from 13 to 8 MB/s during an outage. Full repair took the freed budget: 5,760 trees for 1,920, and 220 µs of CPU per write for 174. |
| Routine work increases by 1 MiB/s per interval, not 4, with the tighter bound on unused limit | On six VMs, 2,432 trees for 3,328, and 219 µs per write for 230. The p99 was 46 to 52 ms in all four runs, with no trend. |
| Transfers have their own limit (measured together with direct reads) | A fourth node filled at 20,000 keys/s, for 9,000. The write p99 rose from 22 to 26 ms. |

The signals are local. On the six VMs the returning node showed a write latency of 4 ms while clients saw a p99 of 55 to 70 ms; the
delay was probably in the network tunnel, which competes for the same two cores. The latency of coordinated writes would include
it, and was not tried as a signal, because the rate was already near the guaranteed multiple.

## Latency after a partition heals is not the scheduler's

Six nodes on one 8-core VM, 2,000 writes/s, split in half for 40 s. The new limits did not help: the p99 stayed above 100 ms while
a node repaired only 700 to 2,000 keys a second. All six JVMs were compiling the repair code. One run each, with the new limits:

| JVM options | Check reads/s | Write p99 of the next 12 to 15 s | Worst second | Converged |
|---|---|---|---|---|
| Default | 20,000 | 111 ms | 160 ms | 9 s |
| Default | 200 | 87 ms | 134 ms | 8 s |
| `InlineSmallCode=1000`, `FreqInlineSize=100`, `MaxInlineLevel=6` | 20,000 | 62 ms | 81 ms | 4 s |
| `InlineSmallCode=1000`, `FreqInlineSize=100` | 200 | 31 ms | 58 ms | 4 s |
| The C1 compiler alone | 20,000 | 34 ms | 60 ms | 4 s |

The launcher has only `InlineSmallCode=1000`, which was not measured here by itself. Fewer compiler threads on a shared host, and
`FreqInlineSize` for the repair packages alone, were not tried.

## The three modes on real processes

Measured with `benchmarks/ablation` at `22fa0c8`, during 20 s triple faults, while a second cluster shared the disk.
[runs/protections.md](runs/protections.md) has every run.

| Mode | p99 ms at 20,000 writes/s: slow; intermittent (2 runs) | Trees, slow disk | p99 ms at 60,000 writes/s, stalled (1 run) | Trees |
|---|---|---|---|---|
| `adaptive` | 23.2, 21.9; 16.8, 17.2 | 2,759, 2,841 | 23.6 | 457 |
| `fixed` | 23.2, 255; 17.4, 20.1 | 5,228, 4,280 | 21.2 | 512 |
| `unthrottled` | 31.0, 27.8; 23.9, 21.2 | 5,518, 6,238 | 37.9 | 4,839 |

The model predicted a p99 over ten times higher without throttling. It was about 1.3 times higher at the fleet's rate, and at most
1.6 times at three times that rate. The indexes of this test fit in memory, while the model's rebuilds saturate a disk.

The adaptive rate did not beat the fixed one under load: at a similar p99, the fixed rate rebuilt up to 1.9 times as many trees.
Its 255 ms coincided with 459 ms on the other, adaptive, cluster, so it says nothing about the mode. Adaptive stays the default
for reasons that this test does not measure: 32 MiB/s suits only some disks, and caps an idle node's repair too.

Separate connections for background traffic showed no gain on loopback: with `benchmarks/shared-connection.patch`, the p99 was
20 to 48 ms in five faults, like that of the other configurations. They stay for links with limited bandwidth, where a client write would queue
behind up to 4 MiB of repair data. That case is only reasoned about.

## Recovery on a node that is short of CPU time

After a restart of all nodes and a forced removal, the new replicas [took 91 s](promise-check.md#why-the-forced-removal-is-slow) for 42 MB
a node. The scenario in [runs/repair.md](runs/repair.md#after-a-forced-removal) reproduced it with SIGKILL and a dropped page cache in place of
the power loss. The time runs from the command until the node has left `weir status`. Rows are cumulative, and the builds alternated for the first four runs.

| Build | Time | Most transfers open | Most stalled | Writes refused |
|---|---|---|---|---|
| Before | 77, 67 s | 72, 51 | 30, 17 | 4.3, 2.2% |
| Such transfers are catch-up, recovery keeps 8 MiB/s, and a throttled transfer is not idle (26a7b20) | 73 s | 24 | 0 | 4.7% |
| Small recovery steps start in batches, and their tokens last for a pass of the loop (cc7084b) | 36, 48, 49 s | 24 | 0 | 3.8, 5.0, 3.4% |

The three changes of the second row were not measured separately. The refusals come mostly in the first 10 s, from cold JVMs; with these few runs a small rise cannot be excluded.
The benchmark's promises 1, 2 and 5 passed in all six runs. Its promise 3 check keeps asking the removed node, so it cannot pass: the times show when the
transfers committed, not a read of every copy.

**The wrong guess was that the rate limit held the work back.** Per-second samples of the slowest node showed a recovery limit that was often 70 MB/s, up to 320 queued
handoff steps, and 0.4 MB/s of catch-up. A pass of the loop took 10 to 40 ms, a step holds one of 8 slots for at least a pass, and each task started one step.
That admits a few hundred steps a second. Handoff comes first and has steps of 4 KiB, so it took them all. Recovery steps may now exceed the
slots and share a task, up to 256 KiB in all, which is less than one full fetch. The same node then moved 8 to 10 MB/s at a lag of 20 to 50 ms.

- **A slow disk is told from a lack of CPU time by subtracting the loop lag**, twice, from the write latency and from the age of the pending sync.
  That age alone does not do: it ends on the loop, and was 45 ms on a healthy disk at a lag of 45 ms.
- **The minimum is 16 times the floor, not a multiple of the write rate.** Under overload that multiple would take a large share of the CPU from clients.
  This was only reasoned about, and goodput under overload was not measured again.
- **The transfers use the catch-up class, not a new one below it.** They share its windows and key claims, so a class that catch-up starves would block catch-up.
- **The target asks both schedulers once a second whether they throttle.** A longer stall timeout would only move the limit, and a page of keys can take any time at the floor.
  A throttled end counts only if the source answers and neither end has a step overdue by 2 s, or a busy target would hide a stalled source.

The triple fault did not get worse. Six such machines and a spare ran 20,000 overwrites/s, with a disk 50 ms slower for 60 s, two runs each. Every write was accepted.

| Build | Healthy p99 | Fault p99 | p99 of the 20 s after healing | Copies confirmed after |
|---|---|---|---|---|
| Before | 24.6, 24.1 ms | 47.4, 34.8 ms | 64.5, 54.0 ms | 10.8, 11.2 s |
| cc7084b | 22.9, 22.9 ms | 35.8, 36.1 ms | 59.9, 64.3 ms | 10.7, 14.0 s |
