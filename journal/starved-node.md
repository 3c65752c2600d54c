# A starved node puts recovery first

## Problem

[On 120 machines](full-size.md), a node that lost half of its CPU time never caught up. It took 9,000 of its 10,000 live copies a second and pulled 0.4 MB/s, so its lag rose by a second every second.
One machine showed the same: a node with one CPU that was stopped half of the time, on a busy host, took 6,700 of 9,600 copies and pulled 0.4 MB/s.

- Its three windows per source stayed at 64 KiB, because they counted the wait for the local store, which takes several passes of the loop. The listings of hints shared them in arrival order.
- Its loop delay held recovery at the least rate, and looked like a slow disk, which held it at the floor.
- It kept rebuilding trees and serving reads.

## One credit

`PullCredits` replaces `SourceWindow`, `UnacknowledgedBytes` and the count of unstored bytes.

| Question | Choice | Rejected |
|---|---|---|
| What lowers a limit | Only the round trip to the source. The limit follows the bytes that the source serves in a third of the timeout. | The whole request against 500 ms, or against a learned round trip: both count the node's own loop. |
| Who goes first | A class counts its own bytes and those of more urgent classes, and always gets one request. | One limit for all classes: a full repair that its source throttles would shrink it for recovery. |
| The bound over all sources | 24 MiB for each class | An equal share for each busy source. The first sources took their full 4 MiB, and a stalled store held 40 MiB. |
| A throttled node | One second of its rate limit | No such bound: a page is stored before it is charged, so a throttled transfer took 1 MiB and then waited 16 s. |

Two limits remain, because they bound something else. `SourceSlots` orders partitions and selects their sources. The scheduler's running bytes bound the disk queue of all background work, also a source's.

## The rule

A node is *behind* while it pulls a partition in which it is over 6 s behind both other replicas. One would not do: a healthy peer of a slow node also has a high lag to that node.
It is *starved* while it is behind and its timers are 5 ms late on average. Without that second condition, a healthy node would leave new writes with two copies throughout a refill of hours.

A starved node pulls without a rate limit and with two thirds of each pass, and slows its rebuilds. Its clock samples tell clients to leave it out where both other replicas are prompt. The client names it as a recipient, so no node forwards or hints the copy.
Promise 1 holds because the two others acknowledge the write, and promise 3 because the node pulls it.

## Each change's gain

`SaturatedLoopTest`, in seconds until the returning node has its 11,300 keys. Every loop has passes of 240 ms of client work, and a background step takes 40 ms.

| Change, cumulative | Two thirds of each pass on all nodes | The server's share |
|---|---|---|
| None | 1,983 keys are missing after 60 s | Fails |
| One credit | 32 | 2,557 keys are missing after 60 s |
| The starved state | 32 | 42 |

Five real nodes took 16,000 mixed JSON writes/s during a continuous full repair, on an idle 32-core machine with trained start-up caches. One node had one CPU, was paused for 6 s, and was then stopped for 10 to 60 ms at a time.
The builds alternated, three runs each. Both have the credit and the starved state, and only the second leaves out live copies.

| The node is stopped 55% of the time | With live copies | Without (**kept**) |
|---|---|---|
| Seconds from the pause until its lag is under 15 s, sampled every 4 s | 36, 52, 32 | 28, 32, 28 |
| Write p99 of the two halves, ms | 11, 15; 9, 8; 9, 11 | 8, 7; 9, 8; 9, 14 |
| Its lag afterwards, s | 1 to 6 | 2 to 8 |
| **Stopped 72% of the time** | | |
| Its lag after 54 s | 54 | 54 |
| Pulled, MB/s | 1.7 to 1.9 | 2.1 to 2.4 |
| Hints per second on one peer | 1,100 | 0 |

A node that is stopped so often is also cooled down, so its copies become hints unless the clients know that it is starved.

With the history digest of the [replication stream](replication-stream.md), a node that was stopped 64% of the time got under 15 s after 32 to 52 s, in six runs.

## The half-speed benchmark

The [half-speed benchmark](half-speed-benchmark.md) ran three times with its earlier command, at a commit with this change, the history digest, the client's new flushing and [flows](flow-admission.md).
No earlier build ran beside it, so **the gain is not this change's alone**. Before, the last node needed 25 s once, and over 60 s in five runs.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| CPUs waited for the host, s in total | 23 | 2 | 91 |
| **Healed, s: half; 90%; all** | 6; 16; **23** | 11; 14; **14** | 5; 12; **12** |
| The last node has delivered its hints, s | 71 | 54 | 13 |
| Fault write p99, ms: quiet generator; all | 41.5; 176 | 41.5; 197 | 40.2; 170 |
| The same while healing | 45.1; 226 | 41.2; 150 | 39.9; 153 |
| Writes accepted in the healthy phase, % | 99.999 | 99.999 | 99.999 |

The earlier runs on a quiet host had 36 and 46 ms for the quiet generator, and 132 and 216 ms for all. Promise 4 still fails, through the generator that is stopped half of the time. Hints still outlast the data.
The healthy phase with 87.5% accepted did not recur, and its cause is unknown. The one disk of all 12 nodes was 64 to 95% busy in these runs, so a slower disk could explain it.

## What stands in the way

**A node with a quarter of a core still does not gain.** Its compilers took 10 of its 27% of a core. The loop and the page threads took 16% for about 6,000 keys a second, which is 27 µs per key and about the cost of a live copy there.
The guess that pages cost 3 µs per key holds only for large pages in compiled code. A partition gets 60 keys a second here, and 100 on 120 machines, so a sync moves a few hundred keys in about 40 tasks.
In a profile on a busy host, the store's work was about a quarter of that loop. The rest was spread over the scheduler, futures, timers and frames.

After 20 s its peers also sync from it, which took almost half of its page threads' time. The runs at 55 and 72% precede the history digest, which shortens such listings.

Coordinators do not leave out a starved replica. Their writes would need a fourth state beside usable, cooled and unreachable, and the fleet's clients write directly.

A node that sheds needs sources that serve more than it sheds. At three times the fleet's rate on 4 nodes, a rebooted node stayed starved for over 50 s, while its sources were at their least rate.

## A slow disk

A cooled-down node that is behind now pulls without a rate limit too, if its peers are usable ([TI-16](bugs/TI-16.md)). No quorum waits for it, and the credits bound what its disk holds.
In the simulator, a disk with syncs of 300 ms stays within 15 s of 1 MB/s of writes. It used to fall behind until its copies were restored elsewhere.
The reproducer with a fault of 9 minutes was inconclusive on a busy host, so the issue stays listed.

## Not changed

[CK-2](bugs/CK-2.md) asks for rebuilds of 50 MiB/s under load, and `routineWorkLeavesMostOfTheDiskToClients` for less than 10 in the same model. The rebuild's CPU time is what a starved node lacks, so the lower rate stays.
