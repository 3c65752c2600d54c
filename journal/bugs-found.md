# Bugs found

- Model check: a replica that lost its disk forgot a fence, so a stale coordinator could count it for `OK`. A write reply now carries an epoch only from a caught-up replica (`WriteQuorumTest.replicaThatLostItsDiskCountsAsACopyButNotForOk`).
- Model check: a wiped replica caught up from two old replicas that had not seen the commit, and missed a write that the target held. Fix: in a fenced placement the target is a source too (`CatchUpTest.emptyDiskInFencedPlacementAlsoSyncsFromTheTarget`).
- Model check: a source that the target had synced from was wiped, caught up in the old epoch and acknowledged more writes. Fix: a sync counts only if it starts after both sources are fenced (`FinalSyncQuorumTest.repeatsASyncThatStartedBeforeItsPartnerWasFenced`).
- Model check: a target that was wiped after the commit repeated the final sync and declared itself caught up, without the writes that it had acknowledged. Fix: only the process that requested the fence does so (`FenceTest.onlyTargetProcessThatRequestedTheFenceIsCaughtUpAtCommit`).
- Model check: a target saved its caught-up flag, crashed before its view was durable, and served an old epoch. Fix: it persists its own fence first (`FenceTest.targetPersistsItsOwnFenceBeforeItCatchesUpOrCommits`).
- Review: a paused coordinator could answer `OK` after its deadline, which catch-up relies on (`WriteQuorumTest`).
- Random simulation, 2 of the first 600 seeds: a node with fewer than two replication peers, or one that had just started, trusted a wrong host clock. Reads hid live values, and writes were acknowledged already expired or stamped in the future. Fix: sample ring neighbours too, by round trip. Requests wait for a confirmed clock (`ClockSkewTest`).
- Reading the code for the bug above: peer times came in one-way heartbeats, so after a pause the queued ones set the clock back. Fix: a sample with a round trip over 1 s is dropped (`ClockSkewTest.ignoresPeerTimesThatWaitedDuringPause`).
- Random simulation, 1 of 800 seeds: a node removed by force handed off a hint older than one replica's watermark. Two replicas took it, and the third never did. Refusing its offers was not enough: 1 of 10,000 later seeds showed the same through an exchange correction. Fix: nothing fetched from a banned node is applied (`HandoffTest.refusesHintsOfNodeRemovedByForce`).
- `HandoffTest`: while one replica was down, each retry offered a page of hints to the live replicas again. Fix: retry with an empty offer (`HandoffTest.offersEachHintOnceToLiveReplicasDuringOutage`).
- Random simulation, 2 of 3,000 seeds: a retry of a deleted write was stamped after the delete and stored as a hint. The watermark stopped at the hint, which is past the tombstone, so the value returned on some replicas and never on the others. Fix: the watermark stays a grace period behind the oldest hint (`WatermarkTest.hintOfRetriedWriteDoesNotOutliveItsDelete`).
- Random simulation, 1 of 3,000 seeds: a `STALE` read on a node with an unconfirmed fast clock hid a live value that its context covered, so the next write replaced that value unseen. Fix: such a read hides nothing (`ClockSkewTest`).
- Random simulation, 1 of 16,000 seeds: a new replica copied a deleted value from a rolled-back disk, and kept it because that same disk confirmed it. Fix: only a replica that has reached the source's watermark can confirm a version (`WatermarkTest.oldDiskDoesNotPassDeletedValueToNewCopy`).
- Random simulation, 1 of 50,000 seeds: a leaving node that had not learned of its ban counted its own disk as the second copy. The other disk was rolled back, and the acknowledged write was lost. Fix: a leaving node takes no hints (`HandoffTest.leavingNodeDoesNotCountAsCopy`).
- Random simulation, 2 of 50,000 seeds: a context held vector entries below the watermark, from a write that was later lost. They replaced live versions on the replicas that the new write reached, and repair does not carry such entries, so the replicas differed for good. Fix: the coordinator drops context entries older than half the grace period (`WatermarkTest.oldContextFromLostWriteLeavesReplicasEqual`).
- Fault tests, with reads blocked on two replicas: a write waited behind an earlier read of its key on the Java client's shared connection. A read without a quorum takes 1.5 s, so the write p99.9 was 1,483 ms and 0.017% of writes timed out. Fix: after `KV.UNORDERED` a write passes earlier reads (`KeySequencerTest`).
- Fault tests: a handoff that kept failing to a node that answers did not appear in `weir status`. Fix: `HANDOFF_FAILING`, with its age and last error (`HealthRulesTest`, `ClusterOperationIT`).
- Random simulation, 1 of 100,000 seeds: a rolled-back replica that had set its new watermark, but not yet swept, confirmed a deleted value. Fix: a lookup reports the watermark only up to the complete time, and each sweep begins with one (`WatermarkTest.oldDiskDoesNotPassDeletedValueToNewCopy`).
- The build, on a loaded machine: the Java client reported `OVERLOADED` for a connection that had just closed, because a closed channel is not writable. It now reports `UNAVAILABLE` (`ClientOperationsTest.readsLocalCopyFromTheNamedNodeOnly`).
- Promise check: on a healthy cluster, a pipeline that alternated `KV.PUT` and `GET` on one key got `OVERLOADED` for 2,730 of 3,000 writes, and a cold node failed 2,313 keys of a 10,000-key `KV.MGET`. The wait behind earlier commands used up the deadline. Fix: time behind commands that succeed does not count (`PipelineTest`).
- Promise check: a cold node shed part of a single bulk load, because its admission limit fell to 256 while the connection's window rose to 16,384. Fix: the window is at most half the admission limit, and rises only when no quorum is reached (`BackpressureTest`).
- Promise check: a request that declared an oversized length got no error until the whole payload had arrived. Fix: `TOOLARGE` is sent at the header (`RequestDecoderTest`).
- Promise check: `repair verify` exited with 1 on agreeing replicas when a transfer committed during the comparison. Fix: a check that fails across a ring change is repeated (`TransferTest.verificationSucceedsWhileTheRingChanges`).
- Promise check: after `node remove --force`, `cluster start` waited 120 s for the removed node, then stopped the whole cluster. Fix: it waits for members only (`EndToEndIT`).
- Promise check: `--set foo=1` was answered with "expected NAME=VALUE". Fix: the error names the unknown setting.
- Review, then simulation: with 5 voters, a leader that missed a wiped voter's recovery still counted its acknowledgement, and committed an entry that only 2 voters held. A candidate could count a forgotten vote likewise. Fix: the other voters fence it (`MetadataLogTest.leaderDoesNotCountAcknowledgementThatVoterHasForgotten`).
- Review for fuzzing: peer frames had no checksum, so damage that still decoded reached the handlers as a wrong value, epoch or index. Fix: a CRC-32C on every frame (`FrameFuzzTest`, `PeerFuzzTest`).
- `RespCommandsTest` on an overloaded machine: all keys of a `KV.MGET` shared one deadline, so a slow node refused the last ones. The test was first relaxed, which hid the bug. Fix: each result renews the deadline, within a window of 128 keys (`MultiReadProgressTest`, and the strict test again).
- Random simulation, 1 of 16,000 seeds: on a rolled-back replica, the vector entry of a discarded version covered the writer's restarted sequence, so that replica never stored it. An uncollected tombstone had the same effect. Fix: repair collects such a key first, with a log record (`WatermarkTest.oldDiskFetchesRestartedSequenceBesideSibling`, `WatermarkTest.repairStoresRestartedSequenceOverUncollectedTombstone`, `ReclamationTest.replayMergesRestartedSequenceIntoCollectedState`).
- Promise check: a node with another cluster's directory never exited. The socket handshake refused foreign nodes before membership could count them; the simulator has no handshake. Fix: an authenticated handshake reports them (`PeerNetworkTest`).
- Review: the store did not log its own collection of a tombstone. A client then restarted that writer's sequence, and after a crash before the next checkpoint the replay refused the acknowledged write as superseded. A collection that overtook a write's lookup had the same effect. Fix: every collection is logged, after the key's logged writes are merged (`ReclamationTest.replayKeepsClientWriteThatRestartsItsSequenceAfterCollection`, `replayAgreesWithAnswerWhenCollectionOvertakesLookup`).
- Review: the frame checksum did not cover the length. One flipped bit made a peer connection wait for up to 160 MiB, discarding every later frame while it still acknowledged input, so no timeout closed it. Fix: the header repeats the length as its complement (`PeerFuzzTest.damagedFrameLengthClosesTheConnection`).
- Review of Netty's source: `HttpServerCodec` drops a connection with more than 128 pipelined requests, with no answer to those that already ran. Fix: a limit above what one read can hold (`HttpApiTest.answersEveryRequestOfLongPipeline`).
- Review: a write behind a failing commit never started its index lookup, so reads of its key and every scan hung until the next checkpoint began or the disk recovered. Fix: waiting for a merge starts the lookups (`DiskErrorTest.servesReadsAfterWriteFailedBehindFailingCommit`).
- Review: the delayed request of an earlier voter recovery could replace a later fence with an id that the leader had already seen, so the leader did not step down. Shown on the class alone. Fix: fence ids accumulate (`RecoveryFencesTest`).
- `ReplayTest`, 3 of 250 seeds: a replay starts at the oldest unmerged write, and merged the later records that the checkpoint already held a second time. An old vector entry then replaced a sequence that had restarted after its collection. Fix: the checkpoint lists its unmerged writes, and a replay skips the rest (`ReplayTest.doesNotMergeCheckpointedDeltaAgain`).
- Review of the Redis documentation: with TLS, `CLUSTER SHARDS` reported the client port as `port`, which means a plaintext port. Fix: `tls-port` (`SecurityTest`).
- Random simulation, 2 of 30,000 seeds: a restored disk offered a write that no other node had as the watermark passed it, and only some replicas took it. Fix: replicas seal a time, and sync again before the watermark reaches it (`RestoredDiskTest`).
- The test above: a restored replica discarded its unique overwrite, and then refused the acknowledged value that it had replaced. Fix: an adoption first clears the watermark (`RestoredDiskTest`).
- Review: a stale hint that arrived after a new copy's hash pass replaced a restarted sequence there for good. Fix: the copy seals before it sweeps (`WatermarkTest.staleHintDuringAdoptionDoesNotReplaceRestartedSequence`).
- Review, and random simulation with restored unique writes: the vector of a refused version still replaced an acknowledged value, if the key had another sibling. Fix: such a state loses its contexts, and the sweep undoes whole keys (`WatermarkTest.staleSequenceBesideNewSiblingDoesNotReplaceRestartedSequence`, `discardedWriteDoesNotReplaceOneOfTwoSiblings`).
- The same simulation: an old disk kept the earlier timestamp of a retried write, so the replicas differed in its expiry. Fix: such a copy counts as stale (`WatermarkTest.oldDiskWithEarlierStampOfRetriedWriteLeavesReplicasEqual`).
- The same simulation: the first seal deferred a key that mixed refused and new versions. A sealed replica's catch-up then waited for its peers to seal, and they for its catch-up. Fix: it takes the new versions alone (`WatermarkTest.sealedReplicaCatchesUpFromUnsealedOnesWithOlderWrite`).
- Review: a tombstone that one replica had not collected yet hid a restarted sequence from a quorum read. Fix: a replica collects the state that it answers with (`WatermarkTest.uncollectedTombstoneDoesNotHideRestartedSequenceFromQuorumRead`).
- Review of `Store.collectKeys`: a replay merged a 65th sibling last, after the collection of the tombstone that had replaced it, and so restored it. Fix: it merges before that key's collection (`ReclamationTest.replayDoesNotRestoreCollectedSiblingThatExceededTheLimit`).
- Review: a replica that had not learned the latest watermark still hid a restarted sequence from a quorum read, and skipped it in a sync. Fix: reads merge as of the highest watermark, and a sync follows its source's (`CollectionLagTest`).
- Review: a repair that merged a restarted sequence and a sibling into an uncollected tombstone renewed the tombstone's vector entry, which then removed the acknowledged write from all replicas. Fix: a lower sequence renews no entry (`CollectionLagTest.mergeIntoUncollectedTombstoneDoesNotReplaceRestartedSequence`).
- Review: a write got `SUPERSEDED` from an uncollected tombstone, and appeared all the same. Fix: a replica collects the key before it refuses, and a quorum overrides one refusal (`CollectionLagTest`).
- Review: a backup held a value that was deleted before it began, if the first replica had missed the delete and the tombstone was collected before the second answered. Fix: a copy that is not complete up to the other's watermark adds nothing below it (`CollectionLagTest.backupOmitsValueWhoseTombstoneIsCollectedBetweenTwoReplies`).
- Review: a node with an unconfirmed clock stamped restored versions with it (`BackupTest.coordinatorWithUnconfirmedClockRefusesRestore`).
- Library review, reproduced with `tools/disk-delay`: one failed sync of RocksDB's `MANIFEST` left an index that could not be opened. Fix: the deleted table is linked again (`IndexDatabaseTest`).
- Promise check, 37 of 628 restarted writers: a replica that lacked a tombstone stored a lower sequence that the others refused, and then renewed the tombstone's vector entry in the merge. That entry outlived the collection, and hid a later `OK` write of the restarted writer; beside another sibling it spread and removed it from all replicas. Fix: the higher sequence keeps its own time, in either order (`CollectionLagTest.refusedSequenceOnOneReplicaDoesNotReplaceRestartedSequence`).
- Review of that fix: a retried delete that reached one replica first had the same effect. Fix: a writer's entry is collected with its last version (`CollectionLagTest.retriedDeleteOnOneReplicaDoesNotReplaceRestartedSequence`).
- Review of that fix: a value that clock skew stamped after its own delete could outlive the tombstone. Fix: collection trails the watermark by 4 s (`KeyStateTest.deleteIsKeptUntilTheWatermarkPassesValueThatClockSkewStampedLater`).
- Review of that fix: a value and a tombstone of one writer and sequence share a vector entry. Collecting the tombstone dropped the entry although a recent context had replaced the value, so a replica that missed that write kept the value for good. Fix: an entry with a replaced dot at its highest sequence keeps its own time (`CollectionLagTest.contextOutlivesCollectedTombstoneOfTheSameSequence`).
- Promise check: after a forced removal on nodes that were short of CPU time, the new replicas filled at the scheduler's floor and took 91 s. Fix: such transfers are recovery work, which keeps 16 times the floor unless the disk is slow (`ThrottledTransferTest.forcedRemovalRestoresCopiesInTimeDespiteLoopLag`).
- The same run: a transfer that waited for a scheduler counted as idle, so more were opened, reported as stalled and aborted. Fix: that wait is not idle time (`ThrottledTransferTest.throttledTransferIsNotIdleAndKeepsItsSlot`).
- Flood of plain RESP pipelines: a busy node accepted one connection per loop pass, so the first replies to 1,000 new connections took 5 s. Fix: 128 per pass (`ListenerTest`).
- The same flood: with the input buffers full, each read of 4 KiB started a new wait, so nothing was shed and replies took 8 to 13 s. Fix: the rest of a pipeline keeps the age of its start (`InputQueueTest`, `SheddingTest`).
- The same flood with two nodes frozen: a command waited several turns for the CPU and then got a whole deadline, 2.04 s in all. Fix: on a contended node a wait over 300 ms counts (`SessionTest.doesNotRenewAFixedDeadline`).
- Promise check: the clients of a cooled node all moved to the second replicas of its partitions, so one coordinator took 48% more writes. Fix: each range goes to the replica that is first in the fewest (`SlotMapTest`).
- `CausalityIT`, once: a node that had just started with an empty directory answered `UNAVAILABLE` after 501 ms in a healthy cluster. The test had dropped the error text; the simulator shows two causes. A request waited only a quarter of its timeout for the clock, and not at all for the ring. Fix: it waits for both until its deadline, and the clock is sampled while the ring is fetched (`StartupTest`).
- Promise check, 4 cases: a restarted writer got `SUPERSEDED` after an `OK`, and the write appeared later. A replica with an older watermark, or a rolled-back disk, still held the high sequence, and the other two formed no quorum within 200 ms. Fix: a refusal says whether its cause can have been collected elsewhere; if so, it takes all three replicas, and otherwise the answer is `UNAVAILABLE` (`CollectionLagTest.refusalByLaggingReplicaIsNotReportedWhenNoQuorumForms`, `refusalByRolledBackReplicaIsNotReported`).
- Random simulation, 1 of 2,000 seeds: a replica kept replaced values for good. It still held a tombstone that its source had collected, beside a value of the same writer and sequence. It took the source's vector entry for an old write that replaced the tombstone, and so dropped the context of a new write. Fix: that check ignores deleted and expired versions below the watermark (`CollectionLagTest.repairKeepsContextDespiteTombstoneThatOnlyTheSourceHasCollected`).
- Review: operator queries and the backup and restore pages ignored unknown parameters, so `POST /v1/restore/page?dry_run` restored the page. Fix: every operator route lists its parameters (`HttpApiTest.refusesUnknownOperatorParameter`).
- Review of `weir bench`: a former replica that had deleted its copies failed promise 3 until the next refresh of the ring. Fix: a mismatch counts only after a lookup shows that the node is still a replica (`BenchRunTest.formerReplicaThatDeletedItsCopiesDoesNotFailConvergence`).
- Random simulation, 1 of 10,000 seeds: the metadata log had no leader for good. A restored disk gave two of four voters a higher term, the other two had the longer log, and each pair refused the other's pre-votes. Fix: a voter adopts the term of such a refusal (`MetadataLogTest.electsLeaderAfterRestoredDiskBringsHigherTerm`).
- Measuring that fix: on a lagging loop, small handoff steps filled all scheduler slots, and catch-up moved 0.4 MB/s under a limit of 70. Fix: small recovery steps start in batches (`SchedulerTest.smallHandoffStepsDoNotStarveCatchUpWhileLoopLags`).
- Review: `weir train` with another collector in `WEIR_JAVA_OPTS` recorded under that collector, and gave the file the usual name. G1 rejects a cache from ZGC, and `weir train` would then call it current. Fix: the launcher names no cache if a collector is given (`LauncherIT.trainsNoCacheWithAnotherCollector`).
- Review: a throttled transfer to a full disk kept its slot for good. Each retry waited for the scheduler, which reset the idle time, and then failed. Fix: after a failure, only progress resets it (`ThrottledTransferTest.throttledRetriesDoNotHideTargetThatStoresNothing`).
- The same test failed by chance: a throttled transfer to a full disk kept its slot for 21 to 31 s in 20 seeds, against the test's 30 s, because each source's sync had to fail first. Fix: a target with a low disk counts as idle at once.
- Promise check, 1 case: a deleted value came back. A late write with a lower sequence was delivered from a hint and refused, the tombstone was collected, and a crash of the holder then restored the hint. Fix: a removed hint holds back the watermark until the removal is durable (`WatermarkTest.hintThatCrashRestoresDoesNotOutliveItsDelete`, `WritePathTest.reportsRemovalUntilCrashCannotUndoIt`).
- Promise check: nodes refused about 3,000 writes after healing, at the fleet's rate. Client input had 1 ms per loop pass, however long recovery made the pass. Fix: it gets a quarter of its wait, up to 5 ms (`SheddingTest`).
- Random faults on real processes: the first status request to a restarted node blocked its event loop for 60 ms, in Jackson's first use of the report's types. Fix: a warm-up on another thread (`RandomFaultIT`).
