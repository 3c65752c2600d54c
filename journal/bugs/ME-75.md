# ME-75: A reboot hides a rollback that the lost disk reveals late

Status: open

**Found by** the independent tester of the data-loss guards (a model), on real processes.

**How it showed.** Two cut-off nodes acknowledged writes and rebooted, one on an earlier copy of its directory and the other empty. The cluster became `HEALTHY`, which is the limit [ME-29](ME-29.md).
The first node's own disk then booted on another machine, reported its position, and was destroyed before it delivered the writes. The replacement rebooted before it reconnected.
1,861 of 1,861 `OK` writes were absent without `DATA_LOSS`, also on 0.4.0. Without that last reboot, the loss is reported ([ME-73](ME-73.md)).

**Cause** (from reading). The late disk's position has a new incarnation, so it counts against the replacement's latest start, which skips it. The sync that `LateRollbackDetector` remembers belongs to the start before that one.

**It is not the limit ME-29.** The late disk also reports the position that it recovered, which the replacement's first start skips. Peers of 0.4.1 save it and return it in `Reply.predecessors`, so their state differs from that of a history without a rollback.

**Fix left to try.** None was attempted. Count each of `Reply.predecessors` that the directory lacks as a lost position of the start that skips it.
That set outlasts the 64 lost positions that a directory remembers, and has no report order to correct a fast clock. Without a rule for both, the change can raise a false `DATA_LOSS`. It may also distinguish the clone of [ME-71](ME-71.md) from a late disk.

**Test.** `late_disk_raises_no_data_loss.py --other-address --reboot` is expected to fail.
