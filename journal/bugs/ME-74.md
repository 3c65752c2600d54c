# ME-74: A running original hides the loss of its clone's disk

Status: fixed; [ME-76](ME-76.md) and [ME-77](ME-77.md) were remaining cases

**Found by** the independent tester of the data-loss guards (a model), on real processes.

**How it showed.** A node's machine was disconnected and kept running. A copy took over its address, acknowledged writes with one partner, and both lost their disks. The original then reconnected.
181 of 181 `OK` writes were absent without `DATA_LOSS`, in 2 of 2 runs and on 0.4.0. A reboot of the original, or a copy at another address, gave the report.

**Cause.** One position reply showed both the lost position and the name conflict. `DiskCheck` reported the rollback first, and `DataLossDetector` took every partition that the original had synced before the conflict for restored.

**Fix.** Invariant: a sync from before a name conflict restores no copy. `DiskCheck` reports the conflict first, which clears the synced partitions.
The order also applies to a process that a peer shows to have resumed a memory snapshot.

**Tests.** `SameAddressCloneTest.lossOfTheCloneAndAnotherDiskIsReported` failed before, and two other tests guard against false reports. `lost_clone_raises_no_data_loss.py --same-address` is the first case.

**Cost.** The original's copies count as lost until it has caught up again, as after a clone at another address. A second lost disk in that time needs `acknowledge-loss`, even if the clone took no write.
