# Changed checks: mixed releases, late rollbacks and refused writes

## Peers of two releases no longer connect

| Check | Change | Reason |
|---|---|---|
| `FeatureGateTest` | Replaced by `ProtocolUpgradeTest` | The gates are gone. The cases of `UpgradeTracker` that still apply stay. Those of the interval between its two updates, of a node that returns to the previous release, and of a new mixed cluster needed peers of two releases. |
| `UpgradeRestartTest`, `SkippedWriteUpgradeTest`, `LateMarkerTest.orphanCheck…`, `CopyMergerTest.preservedValueHasTheForm…` | Deleted | They tested what a node sends to a peer of 0.3.0 or 0.4.0. |
| `BackupTest.restoreDuringTheUpgrade…` (2), `ScanTest.isRefusedUntilTheUpgradeHasFinished`, `RunPullTest.pullsNoRunBefore…`, `HostIdentityTest.hostsAreRecordedOnce…` | Deleted | They tested a closed gate. |
| `BackupTest.rangeReadSkipsExpiredImports…`, `ChangeFeedTest.startSkipsNoKey…` and `deliveredWriteSurvives…`, `InSyncReplicasTest.noReplicaIsExcluded…` | Lost their case with a closed gate | The same |
| `BoundedHoldersTest.hintFromBeforeTheUpgrade…` | Stores the hint directly | No coordinator of this release sends a hint to a node that is no holder. |
| `FrameFuzzTest` | No longer records the deleted messages | `ORPHAN_CHECK` and the paired backup reads are gone. |
| `rolling_upgrade.py`, `rolling_upgrade_at_new_addresses.py`, `lib/upgrade_load.py` | Replaced by `zone_upgrade.py` | There is no rolling upgrade. The new script does not use redis-py, HTTP or the clients before 0.4.1, and kills no node during the upgrade. |
| `backup_of_0_4_0_fails_with_one_node_down.py`, `feed_cursor_resumes_across_upgrade.py`, `feed_omits_expiry_times_during_upgrade.py`, `last_release_refuses_backup_before_upgrade.py`, `restore_during_upgrade_deletes_values.py`, `old_coordinator_hides_restarted_ok_write.py`, `returned_disk_raises_false_data_loss.py` | Deleted | They need a working cluster of two releases, or this release's commands against 0.3.0 or 0.4.0. |
| The options `--mixed`, `--old-partner`, `--0.3.0` and `--0.4.0` of six scripts | Deleted | The same |

## A late revelation is a warning

See [the design](late-rollbacks.md).

| Check | Change | Reason |
|---|---|---|
| `unobserved_rollback_discards_writes.py`, `LateDiskTest` (3), `LateConflictReportTest` (7), `ReplacedPeerTest` (1), `SameAddressCloneTest` (1), `LateRollbackTest` (1) | Expect `POSSIBLE_DATA_LOSS` instead of `DATA_LOSS` | The approved contract. Three of them were expected failures. |
| `LateConflictReportTest.warningIsRaisedIfTheThirdReplica…` (2) | Heal the network before the assertion | The original warns when it hears from the witness. Its partner no longer asks for it. |
| `LateConflictReportTest.warningIsRaisedIfTheOriginalDoesNotReach…` | Expects the warning also if the partner keeps its disk | The original cannot tell the two cases apart. |
| `LateConflictReportTest.catchUpFinishesIfTheSourceStopsBeforeItsCheck` | Deleted | It tested that no catch-up waits for `SourceCheck`, which is gone. It had begun to fail: the third replica's readmission now wins a race with the partner's last sync, and the new placement epoch needs a sync from the stopped source. |
| The expected failures of ME-71, ME-86 and ME-87 | Normal tests | They pass. |
| `FeedConsumer` in the random simulation | Accepts `CURSOREXPIRED` while a node warns of a member that has really lost its disk or been cloned | The warning expires cursors. |
| `late_disk_raises_no_data_loss.py`, `lost_clone_raises_no_data_loss.py`, `partner_recovers_before_clone_is_reported.py`, `replaced_peer_hides_clone.py`, `fast_clock_hides_late_rollback.py`, `unreported_process_turns_reboot_into_rollback.py`, `witness_stops_after_its_sync.py`, `returned_disk_resets_other_replica.py` | Deleted | Their mechanisms are gone, and the tests above have their histories. |

## ST-51

The three `CorruptionTest.refusedWriteRemovesNoSibling…` tests corrupted the refusal record of a write with a context. No such record is written any more.
`contextOfARefusedWriteIsNeverLogged` has both of their histories, and checks the log's bytes.
`ReplayTest.uncheckedSupersededWrite…` expected that the replay of an undecided write applies its context. It now expects no effect. `ReplayTest.skipsWriteThatWasRefused…` no longer waits until that write is logged.
