# Changed checks: one cluster clock

See [the design](cluster-clock.md). Tests without a package are in `sim.clock`.

## The mechanism is gone

| Check | Change | Reason |
|---|---|---|
| `LagTrackerTest`, `LagSourceTest`, `FrameStateCodecTest`, `RangeProtocolTest` | Deleted | They tested lags and the frame trailer. |
| `KeyStateTest.equalCopiesKeepAForwardedArrival…` | Replaced by `copyThatHasReachedItsTtl…` | A copy has an age instead of arrivals. |
| `RestoreRuleTest.untaggedValueBetweenTwoRestores…` (the expected failure of BK-51) and `importThatIsAsOldAs…` | Deleted | A restore records no period. `Format4ClockTest` covers the periods that 0.4.1 recorded, for which BK-51 remains. |
| `LaggingStampTest`: `laggingWriteIsNotAcknowledgedBefore…`, `stalledSaveHolds…`, `laggingRetryWhoseRange…`, `laterWritesWaitForNoSave` | Replaced by `unconfirmedWriteWaitsForNoSave` | No write waits for a save of the clock. |
| `LaggingStampTest`: five tests with `recordImport`, `nodeOfAMiddleTimeline…`, `pendingJumpCheck…`, `oldDiskOfAnEarlyListedTimeline…`, `writeHasTheSameTimes…` | Deleted | They called or asserted on restore periods, timelines and lags. Other tests lost only an assertion on the recorded lag. |
| `LaggingStampTest.rangeReadThatLearnsTheLag…` and `readSucceedsIfItsRepliesAreTheFirstMessages…` | Replaced by `everyReadShowsALaggingValueForItsTtl` | No read learns a lag. The second had begun to fail: a pair with slow wall clocks now catches up again when it rejoins, and the test blocked those messages. `valueLastsForItsTtlAndLeavesNothing` waits for that catch-up. |
| `HiddenPauseExpiryTest`: 17 tests of receipts, heartbeats and arrivals | Deleted | Each showed one way to date a write before a pause. Now every such write expires on time, which six remaining tests check. |
| `ClusterMonotonicClockTest.laggingWriteHasTheTimesOf…` | Deleted | With correct wall clocks the two histories no longer have equal times. |
| `ClusterMonotonicClockTest.coordinatorWithOldDisk…` | Writes at once after the start | Any frame now corrects the old clock. |
| `DowntimeTest.rebootedNodesTagWrites` | Checks the unconfirmed flag | There are no tags. |
| `backup_of_large_key_hangs_after_clock_lag.py` | Deleted | It needed a trailer with a lag. |

## Stricter now

| Check | Change |
|---|---|
| The expected failure of VE-70 | Passes, as `oldDiskRevivesNoExpiredValueAfterManyReboots` |
| The expected failures of VE-53 for a lag | The delete and the value pass with correct wall clocks. The value remains an expected failure with slow ones. |
| `PurgeTest.valueOfARebootedZoneLastsItsTtl` | Expects no sibling |
| `WriteHorizonTest.lowerSequenceStaysBeside…`, `HiddenPauseExpiryTest.writeThatNoRunningNodeCanDate…` | A value from before a hidden pause expires on time. Their other case is in the next table. |

## The contract changed the expectation

These are weaker than before. None is a fix.

| Check | Now expects | Rule |
|---|---|---|
| `ClusterMonotonicClockTest.retry…` (3), `DowntimeTest.retryAfterPowerLoss…`, `LaggingStampTest.retryWithATimelineTag…`, and the expected failure of VE-53 for a retry | The retry is shown for its whole TTL | Each acknowledged retry gets its TTL. |
| `retry_through_restarted_node_revives_expired_value.py`, `restart_revives_expired_values.py --retry` | Deleted; the tests above have their scenarios | The same |
| `HiddenPauseModelTest`, `LargeClusterClockTest.hintOfTwo…`, six tests of hidden pauses in `LaggingStampTest`, the lagging writes in `HiddenPauseExpiryTest`, and one case of `WriteHorizonTest` | The value is stored for its TTL, but may be hidden | Both clocks were behind at a confirmed write (VE-15). |
| `LaggingStampTest.hintOf…IsShownWhileTheirLinkIsDown`, `quorumReadMissesNoValueOf…`, `…OutlastsTheirClockCorrection`; `HiddenPauseExpiryTest.eachOfTwoPauses…`, `writeAfterAShortPause…`, `writeWhoseThirdReplica…` | Deleted; `laggingWriteIsHiddenEarlyButStoredForItsTtl` states the limit | The same |
| `clock_stops_change_expiry.py hidden-pause` | An expected failure. `hidden-pause-and-reboot`, `hidden-pause-and-broken-link` and `hidden_pause_prolongs_history.py` are deleted. | The same |
| `ClusterMonotonicClockTest.valueWrittenUnderSlowClocks…` (2), `LaggingStampTest.laggingValueEnds…`, `laggingValueReturns…`, `secondStopOfThePair…` | Hidden up to 250 ms late for each store that the copy has passed, and later by any downtime and unsaved uptime | Only a measured age hides an unconfirmed value. |
| `clock_stops_change_expiry.py reboots-with-member-down` and `outage-after-lag` | Deleted; they failed, and `unconfirmedValueExpiresLateByALaterOutage` states the rule | The same |
| `returning_pair_revives_expired_values.py` (VE-83, VE-86) | Expected failures | The same |
| `DowntimeTest.backwardStepOfAllWallClocks…` and `restartOfAllProcessesUnderSlowClocks…` | Wait 25 s for a measured age. The second's old scenario is an expected failure of VE-43, which replaces `slow_clock_restart_revives_expired_values.py`. | Wall time must pass the expiry too. |
| `WriteRuleTest.siblingLimitIgnores…` | The limit ignores a value from its expiry stamp on | The tolerance of an eighth of the TTL is gone. |

`HandoffTest.refusesHintsOfNodeRemovedByForce` runs its new cluster for 1 s first. It crashed the replicas 100 ms after the cluster was formed, and some then were not caught up after the restart. No clock had jumped; the likely cause is that they had not yet saved that state.
