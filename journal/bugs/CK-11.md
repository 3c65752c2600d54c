# CK-11: Two limits were lowered to fit new code

Status: fixed

**Found by** the independent review of weakened tests (a model).

**How it showed.** ae03719e raised the latency limit of `WriteWindowsTest` from 30 to 50 ms. edbd8487 deleted `BackgroundSliceTest`, which required two thirds of a pass for a lasting backlog. No test ran convergence on a saturated loop.

**Fix.** The limit is 30 ms again, and the unchanged product meets it.

The old slice cannot be required of the same function, because `BackgroundTasksTest` requires that clients can use half of the loop. `SaturatedLoopTest` requires its purpose instead.
Five simulated nodes defer all tasks for a foreground period, and then run background tasks for the server's own slice. One of them lacks about 11,900 keys, beside new writes and a full repair.

| Foreground, ms | Background task, ms | Share of a pass | The replica has all keys after |
|---|---|---|---|
| 40 | 1 | A third | Under 10 s |
| 800 | 10 | A third | 20 to 30 s |
| 240 | 40 | Two thirds | 30 to 40 s |
| 240 | 40 | A third | 150 to 160 s |

The last two rows were chosen to lie on either side of the limit. The last is the expected failure of [TI-3](TI-3.md). Its rate is low but never zero, so it is no stall, and the share was not changed.
The old test's other demand, 1 ms for a short backlog after a pause of 10 ms, was not restored. That slice is now 5 ms.

**Wrong guess.** The first version also required that no hint is left, and failed in three rows. With a foreground of 800 ms, 1,869 hints stayed for 750 s after every replica had their values.
Their holder kept two owners cooled down. Only a scan for all owners deletes hints, and a cooled owner takes one page at a time, which other scans used. That costs space, and is a [lead](../leads.md#leads-of-041).

**Cost.** About 20 s of test time. The model charges only the scheduler's steps to the slice, and not the frames and writes that a server also runs there.
