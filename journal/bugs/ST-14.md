# ST-14: Status is `HEALTHY` while a node's values are unreadable

Status: fixed

**Found by.** The independent tester who tried failures reported for other stores (a model).

**How it showed.** With a segment deleted or truncated, 1,157 and 789 values of one node were unreadable while no health check failed.

**Cause.** The index vouches for the values of a damaged segment until the sweep reaches them, and status did not report a pending sweep. A file that was removed under a running node was found only by a read.

**Fix.** `DISK_ERROR` is raised while any damaged segment awaits its sweep. `SegmentFileCheck` compares the length of each checkpointed segment with its file every second.
Damage inside a file of the right length is still found only by a read or by the scrub.

**Tests.** `CorruptionTest.reportsSegmentThatIsDeletedWhileRunningUntilItsValuesAreMoved`.

**Cost.** One `stat` per segment and second, off the write path: about 4,000 at 250 GB. After one corrupt byte, `DISK_ERROR` lasts as long as the sweep of the whole index.

**A bug of the fix.** The independent tester of the fix (a model) truncated all 141 segments of a node that was 77% full. The sweep filled the disk, as it did in 0.2.0 for 4 to 7 s. But the repeated check kept the segments
from the cleaner, so the node stayed full. A sweep now takes only as many segments as it has room to copy, at the cost of more passes over the index.
`DiskSpaceTest.sweepOfManySegmentsLeavesRoomForClientValues` failed before that, and the script is `sweep_fills_disk.py`.
