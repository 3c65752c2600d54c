# ME-53: No read shows the writes of two processes that were replaced by force

Status: open

**Found by** the audit of limits (a model), as the remainder of [ME-4](ME-4.md).

**How it showed.** In the simulator, two replicas behind a partition were replaced with `--accept-data-loss`, and acknowledged a write. After the network had healed, no quorum read showed it.

**Cause.** A process at an unrecorded address exchanges no repair message, because it may run on a copied directory.

**Fix.** None was attempted. The writes stay on the two disks, and `node replace` back to those processes recovers them.

**Design, reasoned.** A process that was the recorded member, and then sees its replacement, saves that fact. Only such a process pushes its partitions to the replicas, as late writes.
The obstacle is that peers keep one connection per name, so the confirmations can reach the successor instead. The push needs a connection that is identified by address.

**Tests.** `ClonedDiskTest.originalsThatWereReplacedByForceHandOffTheirWrites` is the expected failure.

**Cost.** None.
