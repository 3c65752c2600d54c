# BK-58: Three more comparisons of different clocks hide a writer's restart

Status: not fixed; [the plain merge](../restore-as-merge.md) replaced its rules, and its cases are now [BK-86](BK-86.md)

**Found by.** The developer of [BK-53](BK-53.md) and [BK-54](BK-54.md) (a model), by reading. Unit tests showed the cases. None was run on real processes.

| Case | Cause | Fix |
|---|---|---|
| The primary returns to snapshots of all its disks, and a writer restarts after its value's expiry. A standby with slow clocks drops the restart. | `RollbackRule` limited the write's time to the standby's clock, and compared it with the primary's expiry time. | Only the backup's start limits another cluster's write time. |
| A backup has a marker of 0.3.0 without its value, and the source's stamps lead wall time. The marker hides a later restart in the target. | `MarkerExpiry` took its bound for a wall time. | The import subtracts the backup's stamp offset, and records the result as the expiry time. |
| The target's own marker of 0.3.0 has lost its value, and the target's stamps lead wall time. The marker hides an imported restart. | The same. | The import of that writer dates the marker by the target's lead. An outage of all nodes since the write shortens that lead, and the marker then still hides a restart for as long as the outage. |

**Tests.** `RestoreRuleTest.restartAfterRollbackOfThePrimaryReachesStandbyWithSlowClocks`, `markerWithoutExpiryTimeAndWithLeadingStampSparesLaterRestart` and `ownMarkerWithoutExpiryTimeAndWithLeadingStampSparesImportedRestart` failed before. Their controls with correct clocks passed. `ownMarkerWithoutExpiryTimeSparesImportedRestartAfterAnOutage` is expected to fail.

**Cost.** Each fix prefers a sibling to a hidden value where two histories are equal. A value that was written and backed up under fast clocks looks like the restart of the first case. It already returned once its successor had expired, and now returns before that too.
In the other cases, a cluster with slow wall clocks looks like one whose stamps lead, so its marker of 0.3.0 can spare a lower sequence of another cluster.

## Why the last case has no fix

| History of the target | Marker's stamp | Lead now | Import written at | Right result |
|---|---|---|---|---|
| Lead of 24 h, sequence 3 written 4 h ago, then an outage of 3 h | Now + 20 h | 21 h | 2 h ago | A restart: it stays. |
| Lead of 21 h, sequence 3 written 1 h ago | Now + 20 h | 21 h | 2 h ago | It was replaced. |

The rule gets equal arguments in both. The record of an outage does not help: releases 0.3.0 and 0.4.0 save the offset after it, but not the one before, and the second history can have had a short outage too.

**Tried.** Treating such a marker as expired whenever the stamps lead passed the expected failure. It revived the replaced value in `ownMarkerWithoutExpiryTimeHidesEarlierImportWithTheSameLeadAndNoOutage` and `…WithLeadingStampHidesEarlierImport`.
It was undone, because that needs no restart and no outage. It would also miss an outage that exceeds the lead.
