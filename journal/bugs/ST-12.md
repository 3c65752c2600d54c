# ST-12: A full cluster serves no quorum read after a reboot

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** After three full nodes rebooted, 3,000 of 3,000 reads were `UNAVAILABLE` for good. Each node lacked under 16 MiB, and had 46 to 117 MiB free.

**Cause.** A rebooted copy counts only after a complete sync, and repair values were refused long before client values. Nodes fill at different moments, so each lacks some.

**Fix.** Repairs of a copy that does not count yet have their own floor, below that of client values: they may use 3/16 of the reserve, 192 MiB by default.
A node that lacks more than its disk can take still does not count after a reboot, because it cannot prove that it holds what it acknowledged. It needs space, as the runbook says.

**Tests.** `DiskSpaceTest.acceptsCatchUpValuesOnFullDiskAndLeavesRoomForMetadata`. `full_cluster_unreadable_after_reboot.py` passes.

**Cost.** A catch-up or a refill can now take the room of client values on that node.
