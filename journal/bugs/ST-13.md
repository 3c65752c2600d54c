# ST-13: A corrupt index block leaves the process hanging in its start

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** The node logged that it was stopping, and then neither opened a port nor exited within 130 s.

**Cause.** The main thread waited without a limit for a bind on the event loop that had already failed.

**Fix.** `Listener` waits for the bind or for the failure of the node.

**Tests.** `LifecycleTest.bindEndsWhenTheLoopHasFailed`. `corrupt_index_hangs_start.py` passes.

**Cost.** None.
