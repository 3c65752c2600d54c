# TI-16: A slow disk's backlog misses the convergence limit

Status: partly fixed

**Found by** the independent liveness tester (a model).

**How it showed.** One disk had a sync delay of 50 ms for 9 minutes. 60 s after its recovery, over 600,000 live copies were missing.

**Cause.** `RateController` holds a slow disk at the floor rate, although the disk could store more in larger batches.

**Fix.** [ME-46](ME-46.md) bounds the backlog: after the absence timeout, the node's copies are restored elsewhere. The backlog of a shorter fault can still miss the 60 s.

**Not tried.** Give `QuorumRole.FILLING` to a cooled node that is far behind while its other replicas are usable, and let it apply to a slow disk. That changes the triple fault, whose latency could not be measured on the overloaded machine.
The fill could also keep the node's probes slow after the disk has recovered.

**Tests.** `slow_disk_backlog_misses_convergence_limit.py` is the expected failure.

**Cost.** None.
