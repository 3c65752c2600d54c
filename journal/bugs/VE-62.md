# VE-62: An old disk removed a restarted sequence that got `OK`

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** the independent versions tester (a model). The fix of [VE-52](VE-52.md) had made it common before any release.

**How it showed.** Only an old disk held an unacknowledged sequence 100 with a TTL. Sequence 1 got `OK`. The disk returned after the period of sequence 100, and 200 of 200 keys lost sequence 1.

**Cause.** The returned node pulled sequence 1, and its marker absorbed it. `WriteRule` left a tombstone under the same derived dot as the purge flag of `LateMarkers`, which proves that a value never got `OK`. The other replicas therefore preserved nothing.
0.4.0 shares that dot too, but only if the absorbed write replaced a value.

**Fix.** The tombstone has its own dot, in both cases. The flag keeps the dot of 0.4.0.

**Tests.** `CopyMergerTest.restartSurvivesAnOldDiskThatPulledItBelowAnEndedMarker` failed in both cases without the fix. The script is `old_disk_removes_restarted_ok_write.py`. `StoreModelTest` models the new dot.

**Cost.** During an upgrade, the two releases derive different tombstones for one write. Repair spreads both, and the watermark collects them. A returning node that still runs 0.4.0 keeps its narrower form of the bug. Both statements are from reading the code.
