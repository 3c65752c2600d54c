# ME-55: A short return clears the last-copy mark, and a forced removal then loses writes

Status: fixed

**Found by** the independent membership tester (a model). LOSS (M1, M9). A regression of ME-41: 0.4.0 acknowledges none of these writes. It takes several faults.

**How it showed.** 6 nodes. Withdrawn node A returns, and acknowledges writes with B while the two reach nobody. A dies, and B's disk is rolled back across a reboot. A is fenced, and `node remove --force --dry-run` is refused, as intended. A then returns for about 20 s, reaches only the leader, and dies again. `node remove --force` exits with 0. 78 of 196 and 79 of 200 `HINTED` keys are absent, and no health check fails.

**Cause.** After the fence, `Absence.unconfirmed` is the only record, because B's loss ends when A is no longer related. `PresenceTracker.updateAbsences` deletes the absence after 10 s of answers, whether or not A has handed off its data. By the code, a handoff of over 10 s would do instead of the cut links (not run). `holders.pml` misses it: nothing removes a node from `marked_nodes`.

**Fix.** Invariant: the mark ends only after the handoff. A marked absence lasts until the node has saved the current view, and reports that it has handed off every partition that no longer lists it. In the others, its partner still tracks the loss. `holders.pml` now has that step.

**Tests.** `WithdrawalTest.returnWithoutAHandoffDoesNotPermitTheRemoval`, the mutant `UNMARK_BEFORE_DELIVERY`, and `short_return_clears_last_copy_mark.py`.

**Cost.** A marked node is readmitted only after its handoff. The poll has the new field `undelivered`.

**Changed check.** The script required the absence to end during the return, which was the bug. It now waits up to 40 s for that, and continues either way.
