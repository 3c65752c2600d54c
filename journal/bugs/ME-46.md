# ME-46: One slow disk stops collection on every node

Status: fixed

**Found by** the independent liveness tester (a model).

**How it showed.** With a sync delay of 50 ms on one of 4 nodes, the watermark stopped, and the others' keys and hints grew without a limit. A dead node caused less growth.

**Cause.** The node fell ever further behind, but answered the poll as working, so it was never overdue.

**Fix.** A node whose disk is slow, and that lags a reachable peer by over 10 s, reports itself as degraded. That is an absence, with the usual timeout and suspensions. Once its copies are being restored, it stays absent until its disk is fast.

**Wrong at first.** An emptied node has no peers with which to compare its disk, so it took itself for fast and was readmitted. Two degraded replicas also counted as a missing quorum, which held their transfers; `nodeLeavesBesideAnotherDegradedReplica` covers that.

**Tests.** `WorkingNodeTest.nodeThatCannotKeepUpIsRestoredUntilItsDiskRecovers`, `slow_disk_stops_collection_on_all_nodes.py`, and `slow_disk_is_never_overdue.py`, which needs little CPU time. The first script gave no verdict while its load generator missed its start time on an overloaded host. It passed once at a lower load:
the watermark resumed about 60 s after the fault, and the healthy nodes' keys stayed between 1.62 and 1.74 million for the next 120 s.

**Cost.** A node that lags for the absence timeout loses its partitions. An absent node probes four members. A node that lags for lack of CPU time, with a fast disk, is not covered.
