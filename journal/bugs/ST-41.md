# ST-41: Every user of a host can read a node's data

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Directories got the process's umask, which usually admits all users.

**Fix.** Each start removes the permissions of other users from `store/` and `blobs/`, also in the directories of earlier releases, and from a data directory that it creates. It leaves an existing data directory alone, which may be a mount point or hold other files.

**Test.** `DataDirectoryTest.otherUsersCannotReachStoredData` failed without the fix.

**Cost.** A tool that reads the files under another user needs the node's group.
