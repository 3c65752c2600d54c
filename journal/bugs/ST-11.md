# ST-11: A node whose disk reads stall runs out of heap

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** Under reads of 1 MiB values, a node with blocked disk reads exited within 30 s.

**Cause.** Up to 32,768 reads of any size allocated their frames before they queued.

**Fix.** A read holds a reservation while it waits ([value-budget.md](../value-budget.md)). Loads and results count apart, so the node still coordinates reads.

**Tests.** `ValueLoadTest.stalledDiskRefusesReadsBeyondTheBudgetAndLeavesRoomForRepair` fails with the budget disabled. `stalled_reads_exhaust_heap.py` passes.

**Cost.** During the stall, the node also refuses large values that it has cached.
