# TI-16: A slow disk's backlog misses the convergence limit

Status: partly fixed

**Found by** the independent liveness tester (a model).

**How it showed.** One disk had a sync delay of 50 ms for 9 minutes. 60 s after its recovery, over 600,000 live copies were missing.

**Cause.** `RateController` holds a slow disk at the floor rate, although the disk could store more in larger batches.

**Fix.** [ME-46](ME-46.md) bounds the backlog: after the absence timeout, the node's copies are restored elsewhere. The backlog of a shorter fault can still miss the 60 s.

A cooled node that is behind now [pulls without a rate limit](../starved-node.md#a-slow-disk) while its peers are usable.

**Tests.** `slow_disk_backlog_misses_convergence_limit.py` is still listed as the expected failure, because it has had no conclusive run since that change. `WorkingNodeTest.slowDiskKeepsUpInBatches` passes.

**Cost.** None.
