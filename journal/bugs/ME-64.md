# ME-64: A host that starts without any of its disks refills the parent file system

Status: fixed, with a documented limit

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** The only disk of a host was unmounted before `weir host run` started. Its node started empty in the bare mount point.

**Cause.** The record of [ME-50](ME-50.md) is on the disks, so a host with none of them mounted has no record.

**Fix.** A node without a directory is also refused if `/etc/fstab` lists a mount point above it, and `/proc/self/mounts` has nothing from there down to its disk's directory. Creating the directory overrides that, as before.
Comparing devices, as ME-50 does, was rejected by reasoning: a bind mount from the parent file system would look bare.

**Tests.** `HostLayoutTest.nodeGetsNoDirectoryBelowABareMountPointOfFstab`. `host_without_mounted_disk_fills_parent.py` failed before the fix, and passes.

**The limit.** In one history a new host starts on an empty directory. In the other a script mounts the only disk there, and has not run. The file systems and both tables are the same.
A disk that only a systemd mount unit names is not covered either; `RequiresMountsFor` guards it.

**Cost.** A first start below a listed but unmounted path is refused too.
