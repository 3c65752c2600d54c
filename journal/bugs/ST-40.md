# ST-40: Imports of runs wait without a limit, and stop every flush

Status: fixed

**Found by** the independent design review (a model), by reading. One refill on real processes showed no stall.

**Cause.** A page waited for the running checkpoint without a timeout, and held its scheduler slot and its source's window. Imports also ignored the limit on runs that await a value merge, and one partition at that limit stopped the flush of all.

**Fix.** After 4 s, pages are declined until the checkpoint ends. They are also declined at three quarters of the limit on runs, and a flush skips only the partitions that are at the limit. The keys of a declined page move one by one.

**Tests.** `RunShippingTest.importDeclinesPagesWhileItsCheckpointIsStalled` and `importsLeaveFlushesRoomBelowTheLimitOfUnmergedRuns` failed without the fix.

**Cost.** A refill is slower while its checkpoints or merges lag. That was not timed.
