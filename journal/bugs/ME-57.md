# ME-57: A node with a slower disk that keeps up is not readmitted after an outage

Status: fixed

**Found by** the independent membership tester (a model). PROMISE (M10: "rejoins and gets a share by itself"). A regression of ME-46; 0.4.0 readmits it (2 of 2).

**How it showed.** One of 4 nodes has syncs of 25 or 100 ms, keeps up, and has no absence. It is down until its copies are restored, and returns with the same disk. `node.absence_timeout_ms=40000`. 60 s later it has 0 partitions. `weir node add` answers "already in the cluster", and changes nothing. The status shows only `DISK_SLOW`, which it showed before.

**Cause.** `MemberPoller.isTooSlow` is true for every `ABSENT` node with `isLocalDiskSlow` (over 15 ms and 3 times the fastest peer), whatever caused the absence. A cluster with mixed disks loses a slower node at each long outage.

**Fix.** A slow disk keeps a restored node absent only if that process lagged when its restoration began. `node add` is unchanged.

**Tests.** `WorkingNodeTest.slowerNodeIsReadmittedAfterAnOutage` and `slower_disk_is_never_readmitted.py`.

**Cost.** A node that cannot keep up is readmitted after a restart, and restored again after another timeout.
