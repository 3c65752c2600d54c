# Deleted reproducers

## Problem

`tools/reproducers` had 412 scripts with 514 cases. The 183 cases of the group `ci` took about 15 minutes of a CI run that may take 25. Most scripts repeated what a Java test checks in seconds.

## Decision

A script was deleted if the mechanism that had its bug is gone, or if the bug's file records that a Java test failed without the fix, and that test still exists. For ten more scripts, the fix was reverted in the present code. The evidence is per bug, so a script can have had a variant that its bug's tests lack.

| Kept | Scripts |
|---|---|
| An open bug or a documented limit | 27 |
| A real disk, kernel or third-party client | 74 |
| No record that an existing Java test failed without the fix | 48 |

The group `ci` has 39 cases. Twelve kept cases moved from it to `heavy`.
The scripts that exhausted a real heap were deleted where a Java test checks the limit that fixed them. `random_large_values.py` still loads real heaps.

The reproducers and the promise check now share `tools/harness`: one RESP codec, connection and HTTP client. The promise check still starts its nodes with `weir cluster start`, which is part of what it checks, and `tools/triple-fault` calls only the CLI.

## The deleted scripts

Commit e7dc1c75 has all 263. Each of these tests passes, and failed with the change in the last column. Reverts of VE-52 and ME-67 did not fail the tests that their files name, so their scripts stay.

| Bug | Scripts | Test | Revert |
|---|---|---|---|
| [ME-42](bugs/ME-42.md) | `voter_with_stalled_disk_blocks_reads_after_reboot.py` | `WorkingNodeTest.voterMayRebootOnceTheExclusionOfAnotherIsComplete` | A node that answers but does not work counts as healthy. |
| [ME-43](bugs/ME-43.md) | `reboot_after_complete_exclusion_blocks_reads.py` | `WorkingNodeTest.voterMayRebootOnceTheExclusionOfAnotherIsComplete` | An exclusion completes without a spare voter. |
| [ME-44](bugs/ME-44.md) | `crash_looping_node_is_never_overdue.py` | `WorkingNodeTest.nodeInACrashLoopIsRestored` | One answer ends an outage. |
| [ME-45](bugs/ME-45.md) | `broken_relay_link_evicts_healthy_node.py` | `WorkingNodeTest.oneBrokenLinkOfThePollMakesNoNodeAbsent` | The poll has no detours. |
| [ME-55](bugs/ME-55.md) | `short_return_clears_last_copy_mark.py` | `WithdrawalTest.returnWithoutAHandoffDoesNotPermitTheRemoval` | The mark ends before the handoff. |
| [ME-62](bugs/ME-62.md) | `node_with_one_link_is_never_restored.py` | `WorkingNodeTest.nodeWithOneLinkIsRestoredAndStaysAbsent` | Failed detours make no member silent. |
| [ME-66](bugs/ME-66.md) | `host_removal_discards_writes_of_two_host_cluster.py` | `SameHostCopiesTest.hostWithBothCopiesIsNeitherRemovedNorFenced` | No view has copies on one host. |
| [ME-68](bugs/ME-68.md) | `node_linked_only_to_leader_is_never_restored.py` | `WorkingNodeTest.nodeWithOneLinkIsRestoredAndStaysAbsent` | No member reports that it misses most peers. |
| [VE-58](bugs/VE-58.md) | `verification_fails_for_expired_values.py`, `verify_reports_missing_writes_after_restore.py` | `MissedRetryTest.valueThatOnlyTheReturnedReplicaStillHoldsPassesTheVerification` | The verification counts values that the watermark has passed. |

The others rely on the records in the bugs' files.

| Bug | Scripts | The tests that failed without the fix, or the removed mechanism |
|---|---|---|
| [BK-1](bugs/BK-1.md) | `backup_during_collection_is_not_restorable.py`, `fleet_backup_restores_live_keys.py` | `BackupPageTest` |
| [BK-2](bugs/BK-2.md) | `upgrade_loses_restarted_sequence.py` | `FormatCompatibilityTest` |
| [BK-3](bugs/BK-3.md) | `upgrade_with_longer_grace_destroys_ttl_values.py` | `UpgradeTest.raisedGracePeriodEndsNoValueEarly` |
| [BK-4](bugs/BK-4.md) | `format1_restore_during_refill_destroys_values.py`, `newer_format1_backup_is_skipped.py`, `restored_tombstone_destroys_migrated_value.py` | `BackupTest.valueThatFormat1HadDeletedSparesRestartedSequenceThatOneReplicaMissed` |
| [BK-5](bugs/BK-5.md) | `repeated_restore_destroys_restarted_sequence.py`, `repeated_restore_revives_replaced_values.py`, `second_generation_restore_drops_live_values.py` | `RestoreRuleTest.valueThatWasRestoredBeforeStillReplacesLateLowerSequence` |
| [BK-6](bugs/BK-6.md) | `restore_after_failover_keeps_deleted_values.py`, `restore_drops_floor_and_delete.py` | `RestoreRuleTest.floorOfStandbyRemovesOnlyWhatItHadRestored` |
| [BK-7](bugs/BK-7.md) | `restore_drops_writer_value_under_target_floor.py`, `restore_revives_values_of_merged_writers.py` | `RestoreRuleTest.writerFloorOfSourceCoversMarkerThatWasRaised` |
| [BK-8](bugs/BK-8.md) | `restart_after_restore_serves_expired_values.py`, `restore_shows_expired_values.py` | `BackupTest.restoredValueExpiresWithoutCountedDowntime` |
| [BK-9](bugs/BK-9.md) | `reordered_format1_restores_revive_deleted_values.py`, `restore_forgets_deleted_ttl_value.py`, `restore_undoes_delete_of_absent_key.py` | `RestoreRuleTest.deletedValueIsRememberedForItsTtl`, `BackupTest.deleteOfAbsentKeyOutlastsTheGracePeriod`, `RestoreRuleTest.collectedDeleteOfFormat1ReplacesValueOfEarlierBackup`, `RestoreRuleTest.contextDeleteOfFormat1ReplacesValueOfEarlierBackup` |
| [BK-10](bugs/BK-10.md) | `upgrade_stops_node_with_unfinished_refill.py` | `UpgradeTest.nodeWhosePartitionsAllHadStoppedWatermarksStarts` |
| [BK-11](bugs/BK-11.md) | `restore_page_with_negative_horizon_stops_cluster.py` | `BackupPageTest.pageWithImpossibleTimeIsRefused`, `KeyStateCodecTest.storedStateWithNegativeHorizonStaysUsable` |
| [BK-13](bugs/BK-13.md) | `floor_after_loss_drops_restored_value.py`, `pinned_history.py`, `restore_drops_lost_hinted_values.py`, `restore_drops_value_under_generated_floor.py`, `two_disk_loss_drops_restored_values.py`, `two_disk_loss_revives_replaced_values.py` | `LegacyImportTest.thirdClusterAppliesLaterImportEntryAtOnce`, `BackupTest.lostValueJoinsKeyThatThreeNodesHaveRewritten`, `RestoreRuleTest.floorOfRewrittenKeySparesRestoredValue`, `RestoreModelTest`, and 8 more |
| [BK-15](bugs/BK-15.md) | `large_restore_page_exhausts_heap.py` | `BackupPageTest.restoreRefusesMoreEntriesThanAnyBackupPageHas`, `RestoreRuleTest.restoreRefusesEntryWithAMillionRanges` |
| [BK-16](bugs/BK-16.md) | `restored_delete_never_reaches_third_replica.py` | `BackupTest.replicaThatWasDownGetsRestoredDeleteOfASibling` |
| [BK-17](bugs/BK-17.md) | `restores_between_two_clusters_differ.py`, `second_restore_makes_failback_keep_deleted_values.py`, `standby_drops_last_writes_of_degraded_primary.py` | `RestoreRuleTest.originDotsCauseNoFloorInAContext`, `RestoreRuleTest.failbackRemovesValueThatAFloorHidFromTheSecondRestore` |
| [BK-18](bugs/BK-18.md) | `restore_skips_keys_after_large_metadata.py` | `BackupTest.restoreContinuesAfterKeysWithMuchMetadata` |
| [BK-20](bugs/BK-20.md) | `later_backup_keeps_deleted_ttl_sibling.py` | `RestoreRuleTest.deleteAfterOutageOfSourceReplacesValueOfEarlierBackup`, `RestoreRuleTest.deleteInBackupWithoutOffsetReplacesValueThatIsRestoredLater` |
| [BK-22](bugs/BK-22.md) | `failback_after_outage_empties_keys.py` | `RestoreModelTest.clusterAndItsStandbyContinueAfterAllItsDisksAreRolledBack`, `RestoreModelTest.twoClustersRestoreTheBackupsOfBoth` |
| [BK-23](bugs/BK-23.md) | `failback_keeps_lower_sequence_with_ttl.py` | `RestoreRuleTest.deletedHigherSequenceReplacesEarlierWriteOfTheTarget` |
| [BK-24](bugs/BK-24.md) | `interrupted_large_restore_revives_values.py`, `large_key_restore_revives_replaced_values.py` | `RestoreRuleTest.interruptedRestoreOfLargeKeyRemovesNothingAndCanBeRepeated` |
| [BK-26](bugs/BK-26.md) | `chain_keeps_lower_sequence_after_outage.py`, `restore_misorders_sequences_after_outage.py` | `RestoreModelTest.movedWriterKeepsLowerSequenceReplaced`, `RestoreRuleTest.deletedSequenceReplacesLowerOneAfterItsTombstoneIsCollected`, `RestoreRuleTest.deletedSequenceReplacesLowerOneOfClusterThatIsAhead`, `RestoreRuleTest.deletedSequenceOfClusterThatIsBehindPassesThroughAThirdCluster` |
| [BK-27](bugs/BK-27.md) | `restore_destroys_rewritten_sequence.py`, `upgrade_forgets_uncollected_delete.py` | `RestoreRuleTest.deleteThatFormat1StillRememberedOutlastsTheUpgrade`, `Format1ConversionTest.expiredValueWithoutWriterIsCollectedAsOnTheReplicasThatHadCollectedIt`, `RestoreRuleTest.deleteEntryWithAFastClockSparesValueWrittenAfterItsBackup` |
| [BK-35](bugs/BK-35.md) | `backup_keeps_delete_that_a_crash_undoes.py` | `BackupFaultTest.exportWaitsUntilTheWriteIsSynced`, `BackupFaultTest.writeOnOneReplicaIsWrittenBackBeforeItsExport`, `BackupFaultTest.incrementFailsAfterTheLossOfASoleCopyIfDisksGotSpaceDuringTheExport`, `BackupFaultTest.incrementFailsOnlyAfterTheLossOfAnExportedSoleCopy`, and 3 more |
| [BK-36](bugs/BK-36.md) | `increment_after_rollback_and_restart_omits_writes.py`, `increment_after_rollback_omits_writes.py`, `short_rollback_keeps_undone_writes.py` | `ChangeFeedTest.expiresACursorAfterAllDisksReturnToSnapshots`, `ChangeFeedTest.expiresACursorAfterARollbackAndAnotherRestart`, `ChangeFeedTest.consumerDropsAWriteThatARollbackToRecentSnapshotsUndoes`, `ChangeFeedTest.expiresACursorAfterARollbackAndTheLossOfEveryDisk`, and 7 more |
| [BK-38](bugs/BK-38.md) | `short_rollback_keeps_undone_writes.py`, `wait_succeeds_after_standby_data_loss.py`, `wait_succeeds_after_standby_rollback.py`, `wait_succeeds_for_rebuilt_standby.py` | `CompletenessTest.idleLinkCopiesAllKeysAgainAfterLossInStandby`, `ChangeFeedTest.expiresAProbeOnlyIfDisksReturnToSnapshots`, `ChangeFeedTest.expiresAProbeAfterARollbackToRecentSnapshots` |
| [BK-39](bugs/BK-39.md) | `wait_omits_hinted_writes.py` | `BackupFaultTest.oneStoppedNodeLeavesNoGapDuringATransfer`, `BackupFaultTest.writeOnTransferTargetAndStoppedReplicaIsGapUntilItsDelivery`, `BackupFaultTest.hintedWriteIsGapUntilItsDelivery`, `CompletenessTest.waitFailsUntilHintsAreDelivered`, and 1 more |
| [BK-40](bugs/BK-40.md) | `standby_keeps_value_replaced_by_hinted_write.py` | `RestartedWriterTest.hintOfHigherSequenceReplacesLowerOneThatWasStampedLater` |
| [BK-41](bugs/BK-41.md) | `chain_restore_shows_replaced_values.py` | `StandbyTest.chainRestoreNeverShowsValueThatOneWithTtlHasReplaced` |
| [BK-42](bugs/BK-42.md) | `standby_keeps_expiry_time_of_retry.py` | Removed: the rule that the first attempt of a write wins. |
| [BK-43](bugs/BK-43.md) | `link_makes_no_progress_on_busy_standby.py` | `CompletenessTest.linkFinishesPageOnBusyStandbyWithoutReadingItAgain` |
| [BK-45](bugs/BK-45.md) | `wait_never_succeeds_beside_slow_and_dead_node.py` | `ChangeFeedTest.catchesUpBesideADeadAndASlowNode` |
| [BK-46](bugs/BK-46.md) | `idle_link_loses_moved_standby.py`, `password_rotation_stops_standby_link.py` | `CompletenessTest.linkAdoptsRotatedPasswords`, `CompletenessTest.linkFindsStandbyAtLaterSeed` |
| [BK-47](bugs/BK-47.md) | `idle_feed_consumers_stop_replication.py` | `ChangeFeedTest.admitsABackupBesideTheMostBlockedConsumers` |
| [BK-50](bugs/BK-50.md) | `wait_succeeds_after_clock_steps_back.py` | `CompletenessTest.waitIgnoresProgressFromBeforeBackwardClockStep` |
| [BK-51](bugs/BK-51.md) | `restore_hides_unrelated_values.py` | Removed: the conversion of times in a restore. |
| [BK-53](bugs/BK-53.md) | `delete_fails_after_restore_of_leading_stamps.py` | `RestartedWriterTest.contextReplacesSuccessorOfSequenceWithLeadingStamp` |
| [BK-54](bugs/BK-54.md) | `restore_revives_values_in_slow_standby.py` | `RestoreRuleTest.oldBackupRevivesNoValueInStandbyWithSlowClocks`, `RestoreRuleTest.writeAfterRollbackOfThePrimaryReachesTheStandby` |
| [BK-57](bugs/BK-57.md) | `restore_misorders_backups_around_clock_step.py` | Removed: `CoverExtensions` and the conversion of times in a restore. |
| [BK-61](bugs/BK-61.md) | `isolated_node_fails_backup.py` | `CompletenessTest.gapEndsOnlyWhenSomeNodeOfTheClusterReportsNone` |
| [BK-62](bugs/BK-62.md) | `range_read_stalls_on_expired_imports.py` | `BackupTest.rangeReadSkipsExpiredImportsInOnePage` |
| [BK-66](bugs/BK-66.md) | `backup_omits_hint_after_disk_replacement.py` | `BackupFaultTest.lastCopyOnStoppedNodeIsGapAfterTheLossOfItsPartner` |
| [BK-67](bugs/BK-67.md) | `increment_expires_under_steady_load.py` | `StandbyTest.incrementIsAdmittedAsBackgroundWork`, `BackupFaultTest.incrementYieldsOnlyInTheFirstHalfOfTheRetention` |
| [BK-68](bugs/BK-68.md) | `increment_fails_with_one_node_down_after_disk_replacement.py` | `ChangeFeedTest.catchesUpBesideAStoppedNodeAfterADiskReplacement` |
| [BK-69](bugs/BK-69.md) | `rollback_during_failed_probe_omits_keys.py` | `CompletenessTest.linkRepeatsUnprobedPagesOnlyAfterRestartInStandby` |
| [BK-71](bugs/BK-71.md) | `retry_in_standby_reorders_siblings.py` | Removed: the rule that the first attempt of a write wins. |
| [BK-74](bugs/BK-74.md) | `resumed_backup_keeps_replaced_values.py` | `RestartedWriterTest.backupThatWasResumedAfterOutageRevivesNoSequence`, `RestartedWriterTest.collectedDeleteInResumedBackupRemovesEarlierSequence` |
| [BK-77](bugs/BK-77.md) | `backup_resumed_after_rollback.py` | Removed: `CoverExtensions` and `RollbackRule`. |
| [BK-78](bugs/BK-78.md) | `short_ttl_erases_restored_marker.py` | Removed: `CoverBounds`. |
| [BK-79](bugs/BK-79.md) | `retry_after_rollback_differs_in_expiry.py` | `RestartedWriterTest.linkedClustersKeepTheExpiryTimeOfARetryAfterRollback`, `RestartedWriterTest.earlierBackupShortensNoRetryAfterRollbackInTheStandby`, `RestartedWriterTest.successorReplacesARetryAfterRollbackInTheStandby` |
| [BK-83](bugs/BK-83.md) | `backup_across_clock_step_revives_value.py` | Removed: `CoverExtensions` and the conversion of times in a restore. |
| [CL-1](bugs/CL-1.md) | `java_superseded_write_removes_value.py` | `ClientDirectTest.reportsUnknownOutcomeIfAnEarlierAttemptMayHaveStoredTheContext` |
| [CL-3](bugs/CL-3.md) | `replaced_node_acknowledges_direct_writes.py` | `DirectRequestTest.replacedFallbackThatHasNotLearnedOfItsSuccessorIsNoCopy` |
| [CL-4](bugs/CL-4.md) | `transaction_stores_refused_writes.py` | `RespCommandsTest.runsNoCommandOfATransaction` |
| [CL-5](bugs/CL-5.md) | `unauthenticated_http_pipeline_exhausts_heap.py` | `HttpConnectionTest.decodesLittleOfAPipelineWhoseRepliesAreUnread`, `HttpApiTest.refusesExcessiveHeaderCount` |
| [CL-6](bugs/CL-6.md) | `idle_connections_lock_out_writers.py` | `SecurityTest.newConnectionDisplacesOnlyAnUnauthenticatedOne` |
| [CL-7](bugs/CL-7.md) | `hedge_reports_applied_write_as_superseded.py` | `ClientDirectTest.supersededHedgeWaitsForTheAttemptThatWasApplied` |
| [CL-8](bugs/CL-8.md) | `dead_host_name_blocks_peer_dials.py`, `dns_outage_fails_java_client.py` | `HostResolverTest`, `TopologyRefresherTest.keepsTheAddressesDuringADnsOutage` |
| [CL-9](bugs/CL-9.md) | `overdue_listener_stops_timeouts.py` | `OverdueDetectorTest.continuesAfterExceptionOfListener` |
| [CL-10](bugs/CL-10.md) | `burst_beside_isolated_node.py`, `burst_overflows_to_isolated_node.py`, `isolated_node_attracts_stock_clients.py`, `isolated_node_attracts_writes.py`, `node_removal_fails_java_writes.py` | `SlotMapTest.isolatedNodeSendsTheJavaClientToItsPeers`, `ClientFaultTest.sendsNoWriteWithoutAWriterToANodeThatReportsItselfUnsuitable`, `RoutingNoticeTest`, `SlotMapTest.isolatedNodeSendsStockClientsToItsPeers`, and 2 more |
| [CL-11](bugs/CL-11.md) | `library_retry_revives_deleted_value.py` | `ExamplesIT.pythonClientSendsPutWithoutWriterOnce` |
| [CL-12](bugs/CL-12.md) | `large_multi_get_fails_keys.py`, `multi_get_fails_in_partition.py` | `ClientFaultTest.retriesTheFailedKeysOfABatch`, `RangeReadTest.failsLongBeforeItsDeadlineWhileTwoReplicasAreSilent`, `RespCommandsTest.endsALargeMultiGetEarlyOnlyForAClientThatRetriesKeys` |
| [CL-14](bugs/CL-14.md) | `http_refuses_own_context.py` | `HttpApiTest.decodesContextOfTheLengthThatRespAccepts`, `HttpConnectionTest.fewConnectionsBufferALongRequestLine` |
| [CL-15](bugs/CL-15.md) | `new_ca_hides_expiry_of_issuing_ca.py` | `TlsContextsTest` |
| [CL-16](bugs/CL-16.md) | `seed_name_with_own_address_is_dialled_once.py` | `PeerNetworkTest.keepsDiallingASeedThatIncludesItsOwnAddress`, `HttpApiTest.answersALargePipelineAfterHalfClose`, `RespCommandsTest`, `PeerNetworkTest.dialsEveryAddressOfASeed`, and 1 more |
| [CL-19](bugs/CL-19.md) | `cli_merges_keys_that_are_not_utf8.py` | `MainTest.badArgumentsNameTheCauseAndCreateNothing` |
| [CL-21](bugs/CL-21.md) | `tls_client_keeps_old_host_names.py` | `TopologyRefresherTest.usesTheNewHostNameOfAnAddress` |
| [CL-22](bugs/CL-22.md) | `password_rotation_fails_writes.py` | `SheddingTest.unorderedAuthenticationWaitsForNoEarlierCommand` |
| [CL-23](bugs/CL-23.md) | `half_close_truncates_replies.py` | `SocketTransportTest` |
| [CL-24](bugs/CL-24.md) | `java_example_keys_depend_on_locale.py` | `ExamplesIT` |
| [CL-25](bugs/CL-25.md) | `multi_get_retries_overload_client.py` | `ClientOverloadTest.limitsTheBatchKeysInFlightAndLetsWritesPass`, `StalledPipelineTest.waitingReadsGetNoWriteOfTheirConnectionRefused` |
| [CL-31](bugs/CL-31.md) | `http_pipeline_after_recovery.py` | `PipelineDeadlineTest.requestSentAfterAFailedPipelineHasAWholeTimeout` |
| [CL-32](bugs/CL-32.md) | `context_write_pipeline_delays_errors.py`, `pipeline_fails_keys_with_quorum.py` | `UnavailableKeyTest.readsWithoutAQuorumSpendNoTimeOfAWriteBehindABarrier`, `HttpConnectionTest.onlyAFailureToStoreSpendsTimeOfThePipelinedWriteBehindIt`, `UnavailableKeyTest.sequenceChecksWithoutAQuorumNeitherFailNorDelayAPlainWrite` |
| [CL-33](bugs/CL-33.md) | `isolated_node_attracts_java_writes_through_non_peer.py`, `slot_table_lists_dead_node_first.py` | `CoolDownGossipTest` |
| [CL-34](bugs/CL-34.md) | `completed_future_still_reads_arrays.py` | `ClientFaultTest.resendsTheOriginalBytesAfterTheCallerHasReusedItsArrays` |
| [CL-35](bugs/CL-35.md) | `multi_get_fails_beside_isolated_node.py` | `ClientFaultTest.keyReturnsToTheNodeWhoseBatchItDidNotFit`, `ClientFaultTest.batchWaitsForItsFirstAttemptIfTheOthersFindNoQuorum` |
| [CL-37](bugs/CL-37.md) | `removed_node_lists_dead_node_first.py` | `CoolDownGossipTest.removedNodeAvoidsADeadMember` |
| [CL-38](bugs/CL-38.md) | `secret_file_yields_guessable_secret.py` | `PasswordFileTest.refusesAnInvisibleCharacter`, `ConfigurationTest.refusesABlankSecretInTheEnvironment`, `ConfigurationTest.namesTheCauseAndNoSecret` |
| [CL-46](bugs/CL-46.md) | `paused_node_crashes_proxy.py` | `ClientMemoryTest` |
| [CL-47](bugs/CL-47.md) | `large_reads_crash_proxy.py` | `ClientMemoryTest.refusesOnlyTheResultsThatDoNotFit`, `PendingRequestsTest` |
| [CL-48](bugs/CL-48.md) | `slow_http_batch_reads_crash_node.py`, `stalled_event_streams_exhaust_direct_memory.py` | `ReplySizeTest` |
| [CL-49](bugs/CL-49.md) | `queued_scans_with_long_glob_crash_node.py` | `WaitingCommandMemoryTest.countsTheTableOfAScanPattern` |
| [CL-50](bugs/CL-50.md) | `plaintext_client_leaves_password_in_log.py` | `TlsTest.failureOfAPlaintextRequestHasNoneOfItsBytes` |
| [CL-51](bugs/CL-51.md) | `empty_password_file_setting_disables_password.py` | `ConfigurationTest` |
| [CL-52](bugs/CL-52.md) | `paused_node_fails_large_writes.py` | `SendWindowTest.keepsAFailoverThatWaitedHalfOfItsTimeoutForAnotherNode` |
| [CL-53](bugs/CL-53.md) | `proxy_reads_without_quorum_block_others.py` | `ClientFaultTest.writesShareNoConnectionWithReads` |
| [CL-54](bugs/CL-54.md) | `stale_read_fails_behind_other_write.py` | `ClientFaultTest.writesShareNoConnectionWithReads` |
| [CL-55](bugs/CL-55.md) | `large_writes_fail_ordered_pipeline.py` | `WriteWindowsTest.largeWriteCountsOnceTowardsTheLimitOfRequests` |
| [CL-56](bugs/CL-56.md) | `hot_keys_pipeline_delays_other_writes.py`, `http_batch_reads_delay_other_writes.py` | `ConnectionIsolationTest.commandWhoseWorkGrowsWithTheNodeEndsItsTurn`, `ReplySizeTest.batchReadsWaitOutsideTheCoordinatorDuringABacklog` |
| [CL-57](bugs/CL-57.md) | `tls_half_close_drops_replies.py` | `SecurityTest.servesAllThreePortsOverTls` |
| [CL-60](bugs/CL-60.md) | `paused_proxy_revives_replaced_write.py` | `ProxyTest.closesItsConnectionsAfterAPause`, `StaleInputGuardTest`, `ClientFaultTest.resetsAConnectionThatItAbandons` |
| [CL-61](bugs/CL-61.md) | `latency_increase_throttles_java_client.py` | `RoundTripSamplerTest.followsALastingRiseOfAllRoundTripsAndItsEnd` |
| [CL-63](bugs/CL-63.md) | `readers_displace_rare_writer.py` | `HttpResourcesTest.writeDisplacesTheLeastRecentlyUsedReader`, `SecurityTest.onlyAConnectionThatMayWriteDisplacesAReadOnlyOne`, `HttpResourcesTest.writeIsAdmittedBesideIdleConnectionsThatHaveWritten`, `HttpResourcesTest.writesWithoutASlotAreBoundedAndSurviveFurtherWrites` |
| [CL-64](bugs/CL-64.md) | `late_report_gets_unknown_outcome.py` | Removed: the wait of a write for the watermark. |
| [CL-65](bugs/CL-65.md) | `new_client_uses_node_with_slow_link.py` | `RoundTripSamplerTest.nodeThatIsFarSlowerFromTheStartNeverAnswersInTime` |
| [CL-68](bugs/CL-68.md) | `known_silent_node_gets_writes.py` | `ClientFaultTest.writeWithNoWriterAvoidsANodeThatOnlyReadsHaveFoundSilent` |
| [CL-71](bugs/CL-71.md) | `busy_paused_proxy_revives_replaced_write.py` | `PausedClientTest`, `PausedConnectionTest`, `HttpResourcesTest.runsNoPipelinedWriteAfterAPause`, `ProxyTest` |
| [CL-75](bugs/CL-75.md) | `paused_proxy_runs_writes_queued_behind_reads.py` | `ProxyTest.sendsNoWriteThatWaitedBehindACommandDuringAPause`, `ProxyTest.sendsNoWriteThatWasReceivedAGracePeriodAgo`, `ProxyTest.sendsNoWriteThatWaitedInItsClientDuringAPause` |
| [CL-82](bugs/CL-82.md) | `long_http_heads_exhaust_heap.py` | `HttpResourcesTest.longHeadsAreBoundedAndDisplaceNoSmallWrite` |
| [CL-84](bugs/CL-84.md) | `paused_proxy_refuses_new_writes.py` | `PausedClientTest.keepsABusyConnectionAcrossAPauseAboveTheStallTimeout` |
| [FE-1](bugs/FE-1.md) | `export_skips_keys_after_oversized_key.py` | `ScanTest.skipsNoKeyAfterAnOversizedKeyThatStartsAPartition` |
| [FE-2](bugs/FE-2.md) | `start_consumer_loses_keys_after_crash.py` | `ChangeFeedTest.startSkipsNoKeyWhoseDeleteACrashUndoes` |
| [FE-3](bugs/FE-3.md) | `start_consumer_misses_restarted_sequence.py` | `OldWriteTest.startOfTheFeedDeliversAnEarlyRestart` |
| [FE-4](bugs/FE-4.md) | `feed_misses_delete_after_refills.py` | `ChangeFeedTest.deliversTheCollectedDeleteOfASiblingAfterEveryDiskWasReplaced` |
| [FE-7](bugs/FE-7.md) | `start_consumer_cannot_skip_oversized_key.py` | `ChangeFeedTest.startOffersACursorThatSkipsOnlyAnOversizedKey` |
| [FE-8](bugs/FE-8.md) | `caught_up_never_set_while_node_is_down.py` | `ChangeFeedTest.catchesUpDuringARollingRestart` |
| [FE-9](bugs/FE-9.md) | `current_cursor_expires_after_slow_node.py`, `idle_cursor_expires_without_changes.py` | `ChangeFeedTest.resolvesWritesWhileANodeListsNothing`, `ChangeFeedTest.keepsACursorThatHasReadEveryTrimmedEntry` |
| [FE-13](bugs/FE-13.md) | `geofence_example_stops_at_binary_value.py` | `ExamplesIT.geofencePassesABinaryValueAndReportsAnExpiry` |
| [FE-14](bugs/FE-14.md) | `consumer_keeps_expired_and_lost_values.py` | `ChangeFeedTest.expiresOnlyTheCursorsThatPrecedeADataLoss`, `ChangeFeedTest.deliveredWriteSurvivesTheLossOfItsFirstDisk`, `ChangeFeedTest.deliveredHintSurvivesTheLossOfItsOnlyDisk`, `ChangeFeedCommandTest.reportsTheExpiryTimeOfEachSibling`, and 1 more |
| [FE-18](bugs/FE-18.md) | `hot_large_key_stops_feed.py` | `ChangeFeedTest.deliversAnOversizedKeyThatChangesDuringEveryRead` |
| [FE-20](bugs/FE-20.md) | `hot_large_key_delays_feed.py` | `ChangeFeedTest.passesAllEntriesOfALargeKeyInOnePage`, `ChangeFeedTest.passesTheRepeatedEntriesOfTheLastKeyOfAPage`, `ChangeFeedTest.passesTheAlternatingEntriesOfTwoLargeKeys`, `ChangeFeedTest.passesSmallKeysBetweenTheEntriesOfSeveralLargeKeys` |
| [FE-23](bugs/FE-23.md) | `geofence_restart_raises_false_alerts.py` | `ExamplesIT.geofenceExpiresNoPositionBeforeItHasCaughtUp` |
| [FE-26](bugs/FE-26.md) | `feed_expiry_time_drops_live_values.py` | `FeedExpiryTest` |
| [ME-1](bugs/ME-1.md) | `unobserved_rollback_discards_writes.py` | `BackupFilesTest`, `RemountedVolumeTest.returningVolumeRevealsTheRollbackOfTheOtherDisk`, `RemountedVolumeTest.rollbackUnderASlowClockIsDetected` |
| [ME-2](bugs/ME-2.md) | `healthy_while_aborted_target_holds_last_copy.py` | `DataLossCheckTest.targetOfAbortedTransferIsNotConfirmedBeforeItsHandoff` |
| [ME-3](bugs/ME-3.md) | `loss_check_trusts_node_with_dead_disk.py` | `DataLossCheckTest.refusesWhileTheOtherNodeRunsOnADeadDisk` |
| [ME-4](bugs/ME-4.md) | `cloned_cluster_displaces_original.py`, `two_clones_form_second_replica_set.py` | `ClonedDiskTest.twoClonesDoNotVouchForEachOther`, `ClonedDiskTest.nodesThatAllMoveAtOnceAreRecordedOnlyByTheOperator`, `ClonedDiskTest.clonesOfTwoOriginalsThatAreNoPeersLoseNoHintedWrite` |
| [ME-5](bugs/ME-5.md) | `same_address_clone_causes_stale_reads.py` | `ClonedDiskTest.pausedReplicaCountsOnlyAfterAnotherHasConfirmedItsClaim` |
| [ME-6](bugs/ME-6.md) | `leader_crash_during_rebalance_blocks_reads.py` | `FenceTest.keyStaysReadableWithOneReplicaDownIfTheReplyToTheFenceIsLost`, `FenceTest.targetIsCaughtUpAtCommit` |
| [ME-7](bugs/ME-7.md) | `restarted_empty_node_hides_data_loss.py` | `DataLossReportTest`, `FalseDataLossTest.rebootOfANewMemberThatOnePeerHasNeverAnsweredIsNoLoss` |
| [ME-8](bugs/ME-8.md) | `lost_voter_hosts_cannot_be_replaced.py`, `reboot_during_replace_loses_metadata_quorum.py` | `SuccessorTest.mostVotersAreReplacedAtOtherAddresses`, `SuccessorTest.successorOfBannedVoterLetsARebootedVoterRecover` |
| [ME-9](bugs/ME-9.md) | `nodes_moved_together_never_rejoin.py` | Removed by ME-4: the replacement without a flag. `ClonedDiskTest.twoNodesThatMoveTogetherLoseNothing` has the rejoin. |
| [ME-10](bugs/ME-10.md) | `repeated_replace_removes_healthy_node.py` | `SuccessorTest.repeatedReplacementChangesNothingAlthoughAnotherNodeIsUnjoined` |
| [ME-11](bugs/ME-11.md) | `replace_of_failed_disk_never_finishes.py` | `SuccessorTest.statusNamesTheCommandThatRemovesAReplacedNodeWithADeadDisk` |
| [ME-12](bugs/ME-12.md) | `reused_seed_addresses_stop_nodes.py` | `FormationTest.refusesTheDirectoryOfAnotherCluster` |
| [ME-14](bugs/ME-14.md) | `displaced_original_refuses_writes_while_ready.py` | `LifecycleTest.processWhoseNameIsInUseElsewhereIsNotReady` |
| [ME-16](bugs/ME-16.md) | `leaving_node_refuses_writes_with_two_hosts_up.py` | `LeavingHostTest` |
| [ME-18](bugs/ME-18.md) | `replaced_node_displaces_its_successor.py` | `SuccessorTest.replacedDirectoryDoesNotTakeItsNameBackWhileTheSuccessorIsDown`, `ClonedDiskTest.outdatedCopyDoesNotDisplaceTheLastCopyOfAWrite` |
| [ME-19](bugs/ME-19.md) | `slow_transfer_target_fails_reads.py` | `FenceTest.keyStaysReadableWithOneReplicaDownDuringTheFinalSync` |
| [ME-25](bugs/ME-25.md) | `repeated_replace_keeps_destroyed_node.py` | `SuccessorTest.repeatedReplacementRemovesANodeThatWasDestroyedWhileLeaving` |
| [ME-28](bugs/ME-28.md) | `former_replica_repeats_acknowledged_loss.py`, `moved_partition_forgets_data_loss.py` | `LossRecordTest` |
| [ME-29](bugs/ME-29.md) | `rollback_and_empty_disk_report_no_loss.py` | `DirectoryFingerprintTest.deletesTheRecordsOfDeletedDirectories`, `DataLossReportTest.lossIsReportedAfterARollbackToACopyWithoutPartitions` |
| [ME-30](bugs/ME-30.md) | `zone_outage_concentrates_voters.py` | `VoterSpreadTest` |
| [ME-53](bugs/ME-53.md) | `replaced_originals_keep_their_writes.py` | `ClonedDiskTest.originalsThatWereReplacedByForceHandOffTheirWrites` |
| [ME-70](bugs/ME-70.md) | `partial_reboot_blocks_two_host_writes.py` | `HostIdentityTest.partialRebootOfOneOfTwoHostsLeavesTheOtherWritable` |
| [ST-1](bugs/ST-1.md) | `slow_clock_restart_destroys_siblings.py` | `CorruptionTest.acceptsRemovalOfExpiredSegmentWhenWallClockIsSlow`, `CorruptionTest.retriesRemovalOfExpiredSegmentsAfterFailedSync` |
| [ST-2](bugs/ST-2.md) | `corrupt_value_drops_intact_siblings.py` | `CorruptionTest.keepsSiblingsAndDeletesOfCorruptValueAcrossRestart`, `CorruptionTest.contextOfLostValueReplacesNothing`, `CorruptionTest.corruptValueThatHasExpiredIsNoLoss` |
| [ST-3](bugs/ST-3.md) | `fast_clock_hides_lost_segment.py` | `CorruptionTest.reportsLostSegmentWhenWallClockIsFast`, `CorruptionTest.reportsLostSegmentOfFormat2WhenWallClockIsFast` |
| [ST-4](bugs/ST-4.md) | `deleted_directory_stays_healthy.py`, `deleted_index_files_stay_healthy.py` | `CorruptionTest.acknowledgesNoWriteToDeletedLogSegment`, `CorruptionTest.stopsNodeWhenIndexTableIsDeleted` |
| [ST-5](bugs/ST-5.md) | `replay_exhausts_heap.py` | `ReplayHeapTest` |
| [ST-6](bugs/ST-6.md) | `large_key_reads_crash_replicas.py` | `ValueLoadTest.stalledDiskRefusesReadsBeyondTheBudgetAndLeavesRoomForRepair`, `LargeKeyTest.refusesLargeReadWhileUnsentResultsFillTheBudget`, `LargeKeyTest.sendsNoReadRepairOfStateWithHiddenValue` |
| [ST-7](bugs/ST-7.md) | `read_of_expired_values_stops_replicas.py` | `ValueLoadTest.loadsNoExpiredValueOfSegmentThatStillExists`, `LargeKeyTest.readLoadsNoValueThatItHides` |
| [ST-8](bugs/ST-8.md) | `oversized_key_is_never_repaired.py` | `LargeKeyTest` |
| [ST-9](bugs/ST-9.md) | `corruption_sweep_exhausts_heap.py` | `ValueLoadTest.sweepMovesTheValuesOfOneKeyInBoundedSteps` |
| [ST-18](bugs/ST-18.md) | `corrupt_frame_drops_rest_of_commit.py` | `CorruptionTest.replaysIntactWritesAfterCorruptValueOfTheSameCommit`, `CorruptionTest.replaysWritesAroundZeroedBlockAndReportsLoss`, `CorruptionTest.keepsIntactWritesOfLastCommitAndCleansThemWithoutReportingDamage` |
| [ST-19](bugs/ST-19.md) | `large_values_exhaust_heap.py` | `SharedHeapTest` |
| [ST-20](bugs/ST-20.md) | `unavailable_directory_drops_keys.py` | `CorruptionTest.dropsNothingWhileThePathOfTheSegmentsIsUnavailable` |
| [ST-21](bugs/ST-21.md) | `second_start_hides_lost_log_tail.py` | `RestoredDiskTest.secondStartDoesNotTrustTheCompleteTimesOfARolledBackStore` |
| [ST-22](bugs/ST-22.md) | `scrub_skips_open_segment.py` | `CorruptionTest.scrubFindsCorruptValueInOpenSegmentAndClosesIt` |
| [ST-23](bugs/ST-23.md) | `wide_keys_exhaust_heap.py` | `MetadataLimitTest`, `HandoffTest.refusesOffersBeyondItsLimitWhileItsDiskStalls`, `SequenceCheckTest.replicaWithSlowSyncsRefusesContextChecksBeyondItsLimit` |
| [ST-24](bugs/ST-24.md) | `first_read_of_large_key_fails.py` | `PeerNetworkTest.countsAndDeliversALargeFrameThatWaitsForTheDial` |
| [ST-26](bugs/ST-26.md) | `large_key_read_fails_other_reads.py`, `large_key_reads_fail_writes.py` | `PeerNetworkTest.sendsSmallFramesBehindOneThatExceedsTheSendBuffer`, `PeerNetworkTest.largeFramesToSeveralPeersLeaveTheSharedLimitToSmallFrames`, `PeerFuzzTest.inputBufferGrowsOnceForALargeFrame`, `LargeReplyTest.bufferGrowsOnceForAReplyOfOneTurn`, and 7 more |
| [ST-28](bugs/ST-28.md) | `restart_repeats_repaired_corruption.py` | `CorruptionTest.repairedLossIsNotReportedAgain`, `CatchUpTest.restartRepeatsARepairedCorruptionOnlyUntilItsRecordsAreDurable` |
| [ST-29](bugs/ST-29.md) | `interrupted_start_loses_evidence.py` | `DirectoryFingerprintTest.continuesLineageAfterInterruptedStarts` |
| [ST-33](bugs/ST-33.md) | `disk_replacement_after_skipped_write_merge.py`, `fence_ends_hold_for_skipped_writes.py`, `skipped_hints_without_shared_partition.py`, `watermark_passes_skipped_hinted_writes.py` | `CorruptionTest.keepsLastCopyThatIsUnreadableDuringWholeStart`, `CorruptionTest.mergesSkippedWriteAfterCheckpointsAndRestarts`, `RunFaultTest.keepsRunThatIsUnreadableDuringWholeStart`, `RunShippingTest.keepsImportedRunWhoseRecordIsUnreadableDuringWholeStart`, and 10 more |
| [ST-34](bugs/ST-34.md) | `healthy_while_damaged_run_is_unchecked.py` | `RunFaultTest.faultLastsUntilEveryValueOfDamagedRunIsChecked`, `RunFaultTest.faultOfDamagedRunSurvivesRestart` |
| [ST-35](bugs/ST-35.md) | `history_written_under_fast_clock_is_never_freed.py`, `node_with_skewed_clock_never_frees_history.py` | `ClockSkewTest.replicaWithWrongClockFreesExpiredValueByItsPeersTime`, `SortedRunsTest.watermarkAndMeasuredAgeFreeRunsThatWallTimeHasNotReached` |
| [ST-37](bugs/ST-37.md) | `deleted_history_segment_is_never_removed.py` | `SortedRunsTest.segmentOfMergedRunIsRemovedWithItsLastLiveValue` |
| [ST-38](bugs/ST-38.md) | `slow_flush_leaves_log_unbounded.py` | `RunFaultTest.flushEndsOnceTheNextCheckpointIsDue` |
| [ST-49](bugs/ST-49.md) | `skipped_write_returns_after_partition_move.py` | `SkippedWriteTest.mergeWaitsForACaughtUpReplica`, `CorruptionTest.blockThatNeverRecoversMakesNoLaterStartReportALoss`, `SkippedWriteTest.lastCopyReachesAllReplicasWithoutTheExchange` |
| [ST-52](bugs/ST-52.md) | `skipped_block_stops_node_removal.py` | `SkippedWriteTest.removalOfANodeWithSkippedWritesFinishes`, `SkippedWriteTest.removalOfANodeWithSkippedWritesWaitsForTheAcknowledgementOfALostPartner` |
| [ST-53](bugs/ST-53.md) | `single_skip_raises_data_loss.py` | `SkippedWriteUnboundedHoldersTest.forcedRemovalRaisesNoLossOnceThePartnersAreConfirmed` |
| [TI-1](bugs/TI-1.md) | `far_behind_node_never_catches_up.py` | `FarBehindTest.getsClientWritesWhileItPullsItsBacklog` |
| [TI-2](bugs/TI-2.md) | `catch_up_held_at_floor_rate.py` | `SlowDisksTest.keepsTheRecoveryFloorOnEquallySlowDisks` |
| [TI-4](bugs/TI-4.md) | `slow_disk_missing_from_status.py` | `FarBehindTest.isReportedAsSlowWhileItsDiskIs`, `SlowDisksTest.reportsEachDiskOfASlowMajority` |
| [TI-5](bugs/TI-5.md) | `starting_node_holds_requests.py` | `PipelineFailureTest` |
| [TI-6](bugs/TI-6.md) | `resends_pile_up_on_throttled_nodes.py` | `ResendBudgetTest.hedgesResumeBeforeTheReserveIsRefilled`, `ClientFaultTest.movesAWriteOffAFrozenNodeAgainAfterItsFailoverIsRefused`, `ClientFaultTest.retriesMoreWritesThanTheBudgetWhenOnlyOneNodeFails`, `ClientFaultTest.limitsRetriesOfWritesWhenEveryNodeMissesItsDeadline` |
| [TI-13](bugs/TI-13.md) | `stalled_replicas_delay_writes.py` | `ContextTest.onlyTheFirstWritesWaitForAStalledReplicaThatIsNotCooledDown` |
| [TI-14](bugs/TI-14.md) | `wide_keys_delay_catch_up.py` | `MetadataLimitTest.scanByTimeDoesNotRepeatKeysForEachCheckpoint` |
| [TI-19](bugs/TI-19.md) | `concurrent_consumers_starve_on_wide_keys.py`, `resp_pipelines_miss_latency_limit.py` | `ChangeFeedTest.repairDoesNotWaitForTheMergeOfAPageOfWideKeys`, `ChangeFeedTest.pagesOfWideKeysShrinkUntilTheyPassStarvedBackgroundWork`, `ChangeFeedTest.writeDoesNotWaitForTheMergeOfAPageOfWideKeys`, `ChangeFeedTest.pageOfWideKeysFailsAtItsDeadlineIfBackgroundWorkStarves` |
| [VE-1](bugs/VE-1.md) | `sequence_check_skipped_although_quorum_answers.py` | `SequenceCheckTest.checkAsksReplicasThatAreStillMarkedUnreachable`, `SequenceCheckTest.writeWithoutQuorumStoresNothingAndLetsLaterPlainWritePass` |
| [VE-2](bugs/VE-2.md) | `acknowledged_writes_leave_key_empty.py` | `SequenceCheckTest.lowSequencesThatHaveSeenEachOthersHighSequenceLeaveAValue`, `SequenceCheckTest.contextsOfUnreplicatedWritesCloseNoCycle` |
| [VE-3](bugs/VE-3.md) | `old_context_removes_restarted_writer.py` | `KeyStateTest.markerBelowTheFloorDoesNotReplaceARestartedSequenceInAnyOrder`, `KeyStateTest.floorOutlastsTheSequenceThatRestartedUnderIt` |
| [VE-4](bugs/VE-4.md) | `collection_under_writer_floor_stops_replicas.py` | `KeyStateTest.storedVersionWhoseMarkerIsBelowTheFloorIsCollectedWithIt`, `FloorModelTest.retriesLeaveOnlyStatesThatCanBeCollectedAndStored`, `KeyErrorsTest` |
| [VE-5](bugs/VE-5.md) | `refused_siblings_appear_with_one_node_down.py`, `refused_siblings_cause_crash_loop.py`, `refused_write_supersedes_later_writes.py`, `refused_writes_enter_with_slow_replica.py` | `RefusedWriteTest.siblingThatBothRunningReplicasRefuseDoesNotAppear`, `RefusedWriteTest.supersededWriteDoesNotSupersedeLaterWrites`, `DirectRequestTest.supersededWriteReachesNoFallback`, `ContextTest.writeThatTheOnlyUsableReplicaRefusesReachesNoFallback` |
| [VE-6](bugs/VE-6.md) | `refused_writes_block_key_for_ever.py`, `refused_writes_enter_with_slow_replica.py` | `ContextTest.refusedWritesLeaveNoMetadata`, `ContextTest.laterWriteDoesNotRemoveARefusedValueThatOneReplicaStored`, `KeyStateTest.contextReducesAnActorWithGapsAndActorsWithOneHorizon`, `KeyStateTest.contextOfAKeyBeyondTheContextLimitStillReplacesItsValues` |
| [VE-8](bugs/VE-8.md) | `java_superseded_write_was_read.py`, `reordered_reports_stall_pipeline.py`, `superseded_write_appears_after_disk_loss.py` | `RefusedWriteTest.writeThatOutlastsTheOnlyRefusingDiskIsNotSuperseded`, `RefusedWriteTest.writeThatWasReadAndReplacedInFlightIsNotSuperseded`, `RefusedWriteTest.disputedWriteDoesNotWaitForAStalledReplica` |
| [VE-9](bugs/VE-9.md) | `hinted_restart_fails_reads_and_writes.py`, `restarted_sequence_fails_reads_while_member_is_down.py` | `OldWriteTest.quorumReadReturnsNoRestartThatTheHigherSequenceCanStillReplace`, `WritePathTest.answersNoWriteBeforeItsLookup`, `OldWriteTest.restartThatOneWatermarkAdmittedIsReadableWithoutThatReplica` |
| [VE-10](bugs/VE-10.md) | `floor_drops_marker_of_recent_writer.py`, `retry_revives_deleted_value.py` | `KeyStateTest.chainThroughEverNewWritersRecognizesEveryRetryAndHasABoundedContext`, `WriteRuleTest.markerLimitRefusesOnlyNewWritersAndForgetsNoWrite`, `ManyWritersTest` |
| [VE-11](bugs/VE-11.md) | `fast_clock_restart_hides_values_with_member_down.py`, `fast_clocks_at_restart_hide_live_values.py` | `DowntimeTest.restartUnderFastClocksHidesNoValueWhileAMemberIsDown` |
| [VE-12](bugs/VE-12.md) | `partitioned_pair_prolongs_ttl_on_other_nodes.py` | `LaggingStampTest.lagUnderSlowClocksProlongsNoValueThatIsWrittenAfterTheJump`, `LaggingStampTest.lagUnderSlowClocksProlongsNoValueThatOtherNodesStampedDuringTheStop`, `LaggingStampTest.lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes` |
| [VE-14](bugs/VE-14.md) | `context_covers_future_writes.py`, `context_time_overflow_stops_node.py`, `upgrade_recovers_poisoned_keys.py` | `ContextTest.madeUpContextThatCoversTheNextDotIsRefusedThroughAnotherCoordinator`, `ContextTest.unsignedContextNeedsOneReplicaAndASignedOneNeedsNone`, `KeyStateCodecTest.format1ContextWhoseBoundOverflowsIsRefused`, `KeyStateCodecTest.stateThatWasStoredWithAnOverflowedBoundKeepsItsValue` |
| [VE-19](bugs/VE-19.md) | `existing_writer_refused_at_metadata_limit.py` | `WriteRuleTest.noLimitRefusesTheCurrentContextWithoutAWriterAtAConstantWatermark`, `WriteRuleTest.metadataLimitAdmitsAKnownWriterAndAContextUpToTheLimitForReplacingWrites` |
| [VE-20](bugs/VE-20.md) | `restart_revives_expired_values.py` | `DowntimeTest.powerLossOfAllHostsRevivesNoExpiredValueWithoutCountingDowntime`, `DowntimeTest.restartOfAllProcessesUnderSlowClocksCountsTheOutage`, `LifecycleTest.savesTheStampClockAtACleanStop` |
| [VE-21](bugs/VE-21.md) | `writerless_keys_exceed_counter_cache.py` | `KeyStateTest.shortLivedValuesStaySmallBetweenWritesToOtherKeys` |
| [VE-23](bugs/VE-23.md) | `unsynced_write_supersedes_context_write.py` | `RefusedWriteTest.contextWriteIsNotSupersededByAWriteThatOneReplicaHolds` |
| [VE-25](bugs/VE-25.md) | `format1_context_removes_restarted_sequence.py` | `ContextTest.format1ContextReplacesWhatItSawButNoRestartedSequence`, `ContextTest.writerMayUseAFormat1ContextThatSawAnExpiringValue` |
| [VE-26](bugs/VE-26.md) | `delayed_own_copy_fails_ordered_writes.py` | `MemorySnapshotTest.delayedOwnCopyIsNotOvertakenByTheNextWrite` |
| [VE-27](bugs/VE-27.md) | `delayed_own_copy_stores_refused_writes.py` | `MemorySnapshotTest.noFallbackStoresAWriteThatTheDelayedOwnCopyRefuses` |
| [VE-29](bugs/VE-29.md) | `stale_read_shows_expired_values.py` | `ClusterMonotonicClockTest.staleReadOfANodeThatResumesInIsolationShowsNoExpiredValue` |
| [VE-31](bugs/VE-31.md) | `key_with_many_markers_stalls_cluster.py` | `LargeStateReadsTest` |
| [VE-36](bugs/VE-36.md) | `delayed_own_copy_takes_two_syncs.py` | `WriteQuorumTest.bothRunningReplicasSyncAWriteWithATtlAtOnce` |
| [VE-37](bugs/VE-37.md) | `slow_link_stalls_metadata_log.py` | `MetadataLogTest.commitsOverALinkWhoseDelayExceedsTheStampTolerance`, `MemorySnapshotTest.dropsRaftMessageOfAResumedVoter` |
| [VE-53](bugs/VE-53.md) | `expired_hint_removes_later_ok_write.py` | Removed: `LateMarkers`. |
| [VE-55](bugs/VE-55.md) | `restarted_writer_is_hidden_while_replica_is_down.py` | Removed: the hiding of early restarts. |
| [VE-66](bugs/VE-66.md) | `slow_network_blocks_key_with_expiring_values.py` | `SlowDotQuorumTest.streamOfExpiringValuesToOneKeyStaysBelowTheMetadataLimitOnASlowNetwork` |
| [VE-73](bugs/VE-73.md) | `slow_network_blocks_key_with_consumed_values.py` | `SlowDotQuorumTest.valuesThatAConsumerDeletesLeaveFewActorsOnASlowNetwork` |
| [VE-80](bugs/VE-80.md) | `returning_node_revives_expired_values.py` | `LaggingStampTest.nodeThatReturnsAfterItsPeersJumpRevivesNoExpiredValue` |
| [VE-82](bugs/VE-82.md) | `verify_fails_during_collection.py` | `MissedRetryTest.tombstoneThatOnlyTheSlowestReplicaStillHoldsPassesTheVerification` |
