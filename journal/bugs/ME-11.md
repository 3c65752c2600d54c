# ME-11: node replace of a node with a stalled disk never finishes

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** The node stayed a member with 0 partitions, and status advised the same command again.

**Cause.** A departure needs writes to the leaving disk.

**Fix.** Status and the runbook name `node remove --force` once the node has no partitions. It is not automatic, since the disk may hold hints.

**Tests.** `SuccessorTest.statusNamesTheCommandThatRemovesAReplacedNodeWithADeadDisk` failed before, and runs that command. `replace_of_failed_disk_never_finishes.py` passes.

**Cost.** None.
