# ME-47: Shifted mount points put two nodes on one disk

Status: fixed

**Found by** the independent tester of public reports (a model).

**How it showed.** The first of two disks was replaced, and the survivor appeared at its path. Both nodes ran on the survivor, and the empty disk got a third. With `--nodes 2` the host did not start.

**Cause.** A node without a directory took its saved path, whichever disk was there.

**Fix.** `HostLayout` first locates each saved disk by its nodes. A disk without nodes whose path another disk has taken gets a path that no disk of the layout has.

**Tests.** `HostLayoutTest.nodesOfAReplacedDiskTakeTheEmptyDiskAfterMountPointsShift`, and `shifted_mount_points_misplace_host_nodes.py`.

**Cost.** None. A layout that 0.4.0 has saved wrongly stays, until the operator moves the node's directory.
