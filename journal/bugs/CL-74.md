# CL-74: A Java client's reads beyond the disks' capacity time out instead of being refused

Status: fixed

**Found by.** The trace of [TI-18](TI-18.md). Earlier [read-backs](../promise-check.md) had `UNAVAILABLE` reads without a fault.

**How it showed.** One client kept a fixed number of reads of uncached keys in flight, on five small nodes with 6 cores. Each cell is one run of 8 s.

| Reads in flight | Successes per second; failed share | With 2 ms per disk read |
|---|---|---|
| 128 | 6,646; 0 | 2,419; 0 |
| 1,024 | 8,002; 0 | 1,943; 0.9% |
| 4,096 | 7,651; 0.6% | 2,098; 41% |

The errors included "N of the replicas answered and are caught up". They do not mean that a replica was behind: the others had not answered in time.

**Cause.** A node reads an unordered connection at once, and queues its reads for the disk. The client's `SendWindow` counts only unread requests, so nothing holds reads back.
They fail once their number exceeds what the replicas serve in one timeout. The rate of successes stays, so this is no collapse. Four checkers of `weir bench verify` have 4,096 in flight, and repeat the failed ones.
Ordered connections [get backpressure](../read-floods.md#when-the-disk-is-the-limit): 2,000 pipelined cold reads just after `status --wait` all succeeded with 4 ms per disk read (2 runs).

**Why it stayed open in 0.4.1.** No change was tried. The client cannot tell a read that waits for a disk from one that waits for a quorum, and a window that holds the latter [fails healthy reads](CL-53.md#the-reads).
The node can tell, but its refusals of unordered reads would also reach the released clients' bursts, which succeed today.

**Other clients are not starved.** Three nodes on 2 cores took 4 ms per disk read, and one client sent four bursts of 6,000 uncached reads (1 run). It got 3,658 results, 11,715 timeouts and 8,627 refusals.
Meanwhile all 260 uncached reads and 440 writes of two other clients succeeded, in at most 722 and 480 ms. With bursts of 300 they took at most 608 and 240 ms.
So only the overloading client's reads fail, and a fix would mostly replace one error by another. After [CL-81](CL-81.md), that did not justify a third window.

**Fix.** A direct read waits for no quorum, only for its node, so it now holds room in the window until its reply. The excess waits in the client and is [shed there](../client-overload.md).
Lists of more than 64 keys still go to coordinators, where only the limit of 8,192 keys per connection holds them back.

**Tests.** In `excess_cold_reads_time_out.py`, 4,125 of 6,000 reads timed out before. Now none does: 2,825 succeeded and 3,175 were refused (one run). `ClientDirectTest.shedsWhatTheReplicasHaveNoRoomFor…` checks the same with mocks.
