# BK-58: Two more comparisons of different clocks hide a writer's restart

Status: partly fixed

**Found by.** The developer of [BK-53](BK-53.md) and [BK-54](BK-54.md) (a model), by reading. Unit tests showed both cases. Neither was run on real processes.

| Case | Cause | Fix |
|---|---|---|
| The primary returns to snapshots of all its disks, and a writer restarts after its value's expiry. A standby with slow clocks drops the restart. | `RollbackRule` limited the write's time to the standby's clock, and compared it with the primary's expiry time. | Only the backup's start limits another cluster's write time. |
| A backup has a marker of 0.3.0 without its value, and the source's stamps lead wall time. The marker hides a later restart in the target. | `MarkerExpiry` took its bound for a wall time. | The import subtracts the backup's stamp offset, and records the result as the expiry time. |

**What remains.** A cluster's own markers of 0.3.0 get no expiry time, so with leading stamps they hide an imported restart. That needs an import before they are collected, one TTL and grace period after the upgrade. No fix was tried. `ownMarkerWithoutExpiryTimeAndWithLeadingStampSparesImportedRestart` is the expected failure.

**Tests.** `RestoreRuleTest.restartAfterRollbackOfThePrimaryReachesStandbyWithSlowClocks` and `markerWithoutExpiryTimeAndWithLeadingStampSparesLaterRestart` failed before. Their controls with correct clocks passed.

**Cost.** Each fix prefers a sibling to a hidden value where two histories are equal. A value that was written and backed up under fast clocks looks like the restart of the first case. It already returned once its successor had expired, and now returns before that too.
In the second case, a source with slow wall clocks looks like one whose stamps lead, so its marker of 0.3.0 can spare a lower sequence of another cluster.
