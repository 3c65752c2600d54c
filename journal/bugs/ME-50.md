# ME-50: The node of an unmounted disk refills the parent file system

Status: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A disk was unmounted. Its node was restarted in the bare mount point, and fetched its share again, without a failed check.

**Cause.** Neither the supervisor nor the layout knew that the directory had been on a file system of its own.

**Fix.** Every disk saves the mount points of all in `mounts.json`. Before each start, a node without a directory is refused if its path is now on a file system above the saved mount point. Creating the directory overrides that.

**Tests.** `HostLayoutTest.nodeGetsNoDirectoryBelowTheBareMountPointOfItsDisk`, and `unmounted_disk_fills_parent_file_system.py`.

**Cost.** One more file per disk. A host that starts with none of its disks mounted has no record, and relies on `/etc/fstab` ([ME-64](ME-64.md)).
