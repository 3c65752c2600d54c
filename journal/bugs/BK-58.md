# BK-58: Three more comparisons of different clocks hide a writer's restart

Status: fixed, except as the [known issues](../../README.md#known-issues) state

**Found by.** The developer of [BK-53](BK-53.md) and [BK-54](BK-54.md) (a model), by reading. Unit tests showed the cases. None was run on real processes.

| Case | Cause | Fix |
|---|---|---|
| The primary returns to snapshots of all its disks, and a writer restarts after its value's expiry. A standby with slow clocks drops the restart. | `RollbackRule` limited the write's time to the standby's clock, and compared it with the primary's expiry time. | Only the backup's start limits another cluster's write time. |
| A backup has a marker of 0.3.0 without its value, and the source's stamps lead wall time. The marker hides a later restart in the target. | `MarkerExpiry` took its bound for a wall time. | The import subtracts the backup's stamp offset, and records the result as the expiry time. |
| The target's own marker of 0.3.0 has lost its value, and the target's stamps lead wall time. The marker hides an imported restart. | The same. | The import of that writer dates the marker by the target's lead. An outage of all nodes since the write shortens that lead, and the marker then still hides a restart for as long as the outage. |

**Tests.** `RestoreRuleTest.restartAfterRollbackOfThePrimaryReachesStandbyWithSlowClocks`, `markerWithoutExpiryTimeAndWithLeadingStampSparesLaterRestart` and `ownMarkerWithoutExpiryTimeAndWithLeadingStampSparesImportedRestart` failed before. Their controls with correct clocks passed. `ownMarkerWithoutExpiryTimeSparesImportedRestartAfterAnOutage` is expected to fail.

**Cost.** Each fix prefers a sibling to a hidden value where two histories are equal. A value that was written and backed up under fast clocks looks like the restart of the first case. It already returned once its successor had expired, and now returns before that too.
In the other cases, a cluster with slow wall clocks looks like one whose stamps lead, so its marker of 0.3.0 can spare a lower sequence of another cluster.
