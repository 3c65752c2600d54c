# BK-51: A restore of one key hides values that are not in its backup

Status: fixed by [the plain merge](../restore-as-merge.md)

**Found by.** The independent operator-tools tester (a model), on real processes.

**How it showed.** Clients wrote values with a TTL under slow wall clocks, which were then corrected. A restore of another key hid 300 of 300. So it did after a forward step of correct clocks.

**Cause.** Each page recorded one range of stamps, and every version in it expired by its absolute time. The page also recorded a `Downtime`, so any earlier step of the wall clocks counted as an outage.

**Fix.** Invariant: only an imported version expires by its absolute time.

- Since 0.4.0 a coordinator gives every value with a TTL a timeline tag, and every import has cleared it. `Version.mayHaveImportStamp` uses that, so the fix needs no format and applies to what is stored.
- An import records only the `RestorePeriod`, which reads now apply with either `ttl.count_downtime`.

**Rejected by reasoning.** A foreign origin misses a cluster's own backup and the imports of 0.3.0. A stamp above that of the version's range stops identifying an import once the actor writes again.

While a member runs 0.4.0, a restore still records a downtime, because that release reads imports from it. The record keeps the offset of the last downtime, so it counts no forward step. That member then shows an import for too long by such a step.
`restoreDuringTheUpgradeHidesNoValueUnderFastClocks` failed before.

**What remains.** A node of 0.4.0 that serves a page still records the step. A value that a client wrote under 0.3.0 has no tag, and counts as imported between two restores.
Such a value under slow wall clocks equals an import by 0.3.0 in every field. Keeping the periods apart would separate most of them, but nodes of 0.4.0 merge the periods into one, and that was not built. `RestoreRuleTest.untaggedValueBetweenTwoRestoresSurvivesForwardStepOfWallClocks` is expected to fail.

**Tests.** Both cases of `BackupTest.restoreAfterForwardStepOfWallClocksHidesNoClientValue` failed before. `restoreDuringTheUpgradeIsAlsoRecordedAsDowntime` and `RestoreRuleTest.importClearsTheTimelineTag` guard the assumptions.
`restore_hides_unrelated_values.py` passes, also with `--fast` (one run each).

**Cost.** The time in a point read's request omits the restore period, so a replica can send an expired import that the coordinator then drops. That was not measured.

## A second attempt

**Tried.** A client's value has a stamp that matches its write time, and an import usually has not. Exempting a local version with a match within 4 s passed the expected failure.
It was undone, because a cluster's own backup matches too if its value is as old as the forward step. Such imports then outlived their expiry by the step, in every later release, whereas the values of 0.3.0 end with their TTL. `importThatIsAsOldAsTheForwardStepKeepsItsExpiryTime` failed with the attempt.

The two versions differ only in whether a restore ran at their stamps. Once a node of 0.4.0 or earlier has merged two periods, nothing records that, and no fix is possible. The same holds for the downtime that such a node records.
If the second restore runs after the upgrade, a gap in the period would separate them. It would have to travel with the period in every frame's trailer, and was not built.
