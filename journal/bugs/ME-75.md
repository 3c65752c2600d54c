# ME-75: A reboot hides a rollback that the lost disk reveals late

Status: fixed; [ME-84](ME-84.md) was a remaining case, and [ME-86](ME-86.md) a false report that the fix caused

**Found by** the independent tester of the data-loss guards (a model), on real processes.

**How it showed.** Two cut-off nodes acknowledged writes and rebooted, one on an earlier copy of its directory and the other empty. The cluster became `HEALTHY`, which is the limit [ME-29](ME-29.md).
The first node's own disk then booted on another machine, reported its position, and was destroyed before it delivered the writes. The replacement rebooted before it reconnected.
1,861 of 1,861 `OK` writes were absent without `DATA_LOSS`, also on 0.4.0. Without that last reboot, the loss is reported ([ME-73](ME-73.md)).

**Cause** (from reading). The late disk's position has a new incarnation, so it counts against the replacement's latest start, which skips it. The sync that `LateRollbackDetector` remembers belongs to the start before that one.

**It is not the limit ME-29.** The late disk also reports the position that it recovered, which the replacement's first start skips. Peers of 0.4.1 save it and return it in `Reply.predecessors`, so their state differs from that of a history without a rollback.

**Fix.** Invariant: a start that skips any known position of its name is a rollback, whichever process has reported that position. `LateRollbackDetector` now also counts the starts that skip one of `Reply.predecessors`. That marks no copy as lost, and removes no report.

**Wrong clocks.** Those positions have no report order. Without either of these rules, a test of `LateDiskTest` gets a false `DATA_LOSS`:

- A position that the directory knew before a start does not count against it. The directory saves those whose incarnation is later than that of its process.
- If a start also skips a recorded lost position, the report order decides, unless the start has recovered a lower offset of the same process.

A wrong clock can still hide the rollback if the copy was taken from a stopped node, and only unreported processes took the writes: the peers then have only the incarnations to order the two directories by (ME-84).

**Tests.** Both cases of `LateDiskTest.rollbackIsReportedAfterAnotherReboot` failed before, as did `late_disk_raises_no_data_loss.py --other-address --reboot`.

**Cost.** One new field in a blob. The late disk and a peer must run 0.4.1.
