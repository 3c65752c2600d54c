# Changed checks since 0.4.0

**Reviewer:** an independent reviewer (a model), who wrote none of the changes.

The review covers each change since 67de92e4 that removed or altered a line of a test, fixture, oracle, model, promise check or reproducer, and the changes of `docs/`.
A verdict rests on the diff alone unless its row names a run.

## Loosened, and restored

| Check | What was lost | Now |
|---|---|---|
| `ClusterMonotonicClockTest.deleteOfTwoNodes…` | A delete of 0.2.0 that lags by 60 s was expected to leave its predecessor. | The old assertion is the expected failure `expiringDeleteThatLagsBeyondItsPeriod…`. It passes on 0.4.0. |
| `KeyOracle.mayLagBeyondItsBound` and its rows in `KeyOracleTest` | The excuse for a lagging pair starts `node.absence_timeout_ms` earlier ([VE-53](bugs/VE-53.md)). | The oracle keeps the excuse, or random seeds would fail. `ClusterMonotonicClockTest.valueThatLagsBeyondItsPeriod…` is an expected failure, and passes on 0.4.0. Its control has a longer TTL. |
| `LaggingStampTest.retryWithATimelineTag…` | The TTL rose from 2 to 27 s. With 2 s, the retry now shows the expired value again, although a member is down. 0.4.0 documented that no period ends then. | The old case is the expected failure `retryAfterItsPeriodRevivesNoExpiredValue…`. It passes on 0.4.0. The new case still reads after the expiry, but was not run against its original bug. |
| `absent_nodes_fill_disks.py` | The limit on the key count. In the author's run, the disk use grew by 6% while the key count grew by 74%, so the disk check alone might pass without a purge. | Restored. It passed in one run. `--zone` was not run. |
| `ClientDirectTest.writesStayDirectWhileReplicasCatchUp` | Its read ran on new connections without clock samples, so no replica refused it. | The test first waits until reads are direct. |
| `old_directory_returns_orphans.py`, `upgrade_forgets_replacements.py` | Since 0.4.0 they required the revived value, and counted as `pass`. | The revival is a failure, and the cases of ME-1 and BK-27 are `fail`. With `--accept-revival`, the other checks remain `pass` cases. All five had their expected result. |

`KeyOracle.mustReplace` excuses a preserved value that outlasts a context which saw its original, as it did in 0.4.0.
`LateMarkerTest.contextThatPrecedesTheOrphanReplacesTheRestart` now shows that as an expected failure ([VE-54](bugs/VE-54.md)). It fails on 0.4.0 too.

## Justified

| Check | Reason |
|---|---|
| `OldWriteTest.oldDiskDoesNotReturnWrite…` | The old case required an ended marker to remove a write from after its period, which is the loss of VE-53. The case of 7 s keeps the assertion and the old disk. |
| `LateSequenceTest`, two more cases of `OldWriteTest`, `MissedRetryTest`, `DowntimeTest` | They expected a lost, hidden or unrepaired value, and now expect the opposite. |
| `WatermarkTest.stopsWhileAnyMember…` | A write's horizon no longer stalls. The cluster's horizon, on which collection depends, has the same bounds. |
| `KeyOracle.checkPreservedValue` | It accepts a restart beside a higher sequence whose period has ended, which 0.4.0 hid or removed. No value may lose its writer any more. |
| `EarlyRestartsTest`, one case of `BulkWritesTest` | Their mechanism is deleted. `hintedRestartIsReadableWhileAMemberIsDown` requires the value on every read path. |
| `PurgeTest`, five of seven seeds, the volumes of `absent_nodes_fill_disks.py` | A purge now needs a disk that is two thirds full ([VE-56](bugs/VE-56.md)). The other seeds have no excuse for a purge. The script measures the free space in place of `DISK_FULL`. |
| `WithdrawalTest.rollingReboot…`, `WRITE_LISTED` in `holders.pml` | The removal that the test expected loses a write in an indistinguishable history, which the next test has ([ME-41](bugs/ME-41.md)). Without `WITHDRAWALS`, the property is unchanged, and four new mutants must violate it. |
| `StandbyTest.restoresAChain…` | It expected a cursor without unread changes to expire (FE-9). |
| `StoreFixture`, `CorruptionTest.readUnreadableValueWithBufferedIo` | The old cases still reach the removal of a bad sector. A missing proof of redundancy now protects the value in place of the buffered flag, which was ST-30. |
| `password_rotation_fails_proxy_requests.py` | The fault was in the documented steps, and the script follows them. It still allows no failed request. Only the manual changed (CL-62). |
| `lib/backup_support.py` and two scripts of the link | They pass the standby's password, which the link no longer takes from the source (BK-55). |
| `StoreModelTest` | It accepts the tombstone that the store derives from a real write (VE-52), which covers no value. It does not require one; `BulkWritesTest.laterBoundOfARetry…` does. |
| `WriteRuleTest.expiredValuesDoNotCount…` | The fix of VE-59 was undone, so the test and its reproducer are expected failures. |
| `BoundedVolume` | One pass over changing files measured no single instant. The limits are the same. |
| `lib/namespaces.py`, `healthy_while_aborted_target_holds_last_copy.py`, `lib/feed_support.py` | Faults of the set-up: a killed node's data crossed a blocked link, a removed node answers `PING` with an error, and an error reply was parsed as values. The last is now inconclusive instead of a failure. |

## As strict, or stricter

- **Stricter:** the rest of `KeyOracle`, `Workload`, `ConvergenceChecker`, `HealthHistory`, `MemoryStore`, the promise check, `ReachablePairTest`, `SlowDotQuorumTest`, `WriteHorizonTest`, `ClonedDiskTest`, `HealthRulesTest`, `BackupIT`, `RespCommandsTest`, `ReleaseArchiveIT` and the wait of `StandbyTest`.
- **The same assertions:** `ChangeFeedTest`, `ClientFaultTest`, `ClientTestBase`, `RequestFailureTest`, `WriteWindowsTest`, `rolling_upgrade.py`, `slow_disk_is_never_overdue.py` (on smaller nodes), and the fixtures that follow a new signature.

- **As strict:** `two_disk_loss_revives_replaced_values.py` ([CK-9](bugs/CK-9.md)), by a second independent reviewer (a model). Its assertions, workload and control are unchanged, and the pause selects the only outcome that was conclusive before. The loss is now always found without a metadata quorum. The review did not run the new script on a build with the bug.

## A later review

By a third independent reviewer (a model), who wrote neither change.

| Change | Verdict |
|---|---|
| `generate_release_archives.py` | As strict. It now writes the archives of 0.4.0. Those of 0.3.0 are unchanged, and their `expected.json` still has the discarded values, so `ReleaseArchiveIT` still restores them. 0.4.0 discards none. Expected values still come from the writes. Only 0.3.0's backup has values with a lagging stamp, because BK-49 stops such a backup on 0.4.0. The generator was not run again. |
| c7925663 ([CK-10](bugs/CK-10.md)) | Stricter. It only turns exit status 2 into 4, which no case expects or repeats, and runs more cases. Faults through `/v1/faults`, `weir host` or `umount` are not recorded. The `ci` scripts with the first two have no precondition between such a fault and a recorded one. |

That reviewer made these changes. The [fourth reviewer](#the-changes-since-a3569f6e) found `DiskSpaceTest`, `WriteWindowsTest` and the script stricter. `SaturatedLoopTest` checks convergence, which the deleted test did not, but no length of a slice.

| Check | Change |
|---|---|
| `WriteWindowsTest`, `SaturatedLoopTest` | The limit is 30 ms again, and the new test replaces `BackgroundSliceTest` ([CK-11](bugs/CK-11.md)). |
| `DiskSpaceTest` | The unmeasured bursts are back, as an expected failure ([ST-42](bugs/ST-42.md)). |
| `refused_writes_enter_with_slow_replica.py` | Stricter. It excused one sibling per `UNAVAILABLE`. In four of six runs all 100 refusals had that code, as in one run of 0.4.0, so that check could not fail. A reply that reports a refusal now excuses none. Both cases passed once. |

Three scripts that check a state stay in `timing`:

| Script | Reason |
|---|---|
| `refused_siblings_appear_with_one_node_down.py`, `refused_writes_enter_with_slow_replica.py` | They passed 3 of 3 and 6 of 6 runs on 2 shared cores at load averages of 52 to 78. But their state holds only while no replica pauses for 100 or 200 ms ([VE-5](bugs/VE-5.md)), and the first has failed on a busy host. `RefusedWriteTest` and `ContextTest` check it in simulated time. |
| `hidden_pause_prolongs_history.py` | It takes over 3 minutes, and aborts unless two restarts end within a TTL. It was not run. |

**The late replies of `SlowHostIT`** (2,048 to 2,175 ms, in one CI run before 25ac8589) break promise 5, and did not repeat. In one run on 4 cores at a load average of about 60, all 100 writes through the stalled node were acknowledged, and no reply took over 301 ms.
Before that commit such writes waited for their 1.5 s deadline. The test's time also includes opening 100 HTTP connections at once, which may explain the rest, but that was not measured. The default run still skips this limit.

## Narrower promises in the manual

| Page | Change | Verdict |
|---|---|---|
| `guarantees.md` | The limit for a lagging pair starts earlier. | A wrong answer that 0.4.0 did not give, as the cost of a fixed loss. It is a known issue with tests. |
| `data-model.md` | A period now ends while a member is down. | The same cost: a late retry shows an expired value again. It is a known issue with a test. |
| `guarantees.md`, `membership.md` | Two related hosts stop the watermark if both are down before either is restored. They had to fail within about 15 s. | A cost of ME-41 in availability, which its entry records. |
| `backup.md` | A new limit for a backup under fast clocks. | A wrong answer, which the README lists under BK-58. |
| `time.md` | A value that was hidden early now expires late. | The safer of two errors. |
| `java-client.md` | A read past an eighth of the heap gets `OVERLOADED`. | A refusal in place of an exhausted heap. |

The lead developer (a model), who did not write it, read the change to `short_return_clears_last_copy_mark.py`. Its precondition that the absence ends was ME-55 itself. The script now waits as long and continues either way, with the same verdict, so it is as strict.

## The changes since a3569f6e

By a fourth independent reviewer (a model), who wrote no product code. Its own changes have had no second reading.

### The oracle's excuse for lagging stamps

It is wider for rolled-back and new nodes ([VE-53](bugs/VE-53.md)). The comparison ran on 55c9dbb8, in seeds from 7,700,000 with only lagging pairs, rollbacks, power losses, new nodes, falling sequences and short TTLs.

| Product | Seeds | Failed with the former oracle | Failed with the present one |
|---|---|---|---|
| Unchanged | 233 | 0 | 0 |
| A write's bound omits the grace period | 1,130 | 46 | 45 |

In seed 7700886, which differs, a rolled-back node and its partner really lagged by 14 s, with a grace period of 12 s. That is VE-53's case.
Two planted bugs in the horizon and in `LateMarkers` failed none of 159 seeds even with the former oracle, so only `KeyOracleTest` checks the change to `checkPreservedValue`.

**Justified, but an upper bound.** A new node could take the lag of a peer that it never reached. It now needs an open link, and the three seeds that required the change still pass on a3569f6e.
In 1,677 of 545,851 checks of those 233 seeds, the wider excuse still exceeded both 5 s and the coordinator's measured lag plus 2 s. The oracle allows 2 s for a node to adopt a peer's clock.

### Loosened or unlisted, and restored

| Check or promise | What was lost | Now |
|---|---|---|
| `FeedConsumer` | Any earlier replacement of the disk excused `CURSOREXPIRED`, and so did a refusal by any disk at any time. | The loss must follow the page, and another disk's refusal must precede it. 400 seeds passed, one with a restart. The record of the sole copy still comes from the product's cursor. |
| VE-53's two rows | They became documented limits. The first pair of histories is sound. The second leaves a refusal possible. | Both are bugs again, because 0.4.0 answered right. |
| VE-63's second case | A deleted value returns after the loss of one fallback's disk. It became a limit without a test, although that loss is known. | It is a bug with an expected failure, which passes on 0.4.0. The proof of the first case holds, except for [VE-77](bugs/VE-77.md). |
| `backup.md`, fast clocks | The fix of BK-57 widened the limit. | It is a bug with an expected failure, which passes on 0.4.0. The limit has its former text. |
| ST-3's expected failure | New file times made it pass. They are right for the fixed case, but the former state is still missed. | That state is an expected failure again, and a documented limit. |
| The remainders of BK-35, BK-58 and FE-19 | They had no test and no row in the README. | Each has both. |

### Justified

| Check | Reason |
|---|---|
| `node_fenced` in `FENCES` | The mixed seeds are unchanged, and their rate has not fallen: 57 fences in 10,000 seeds on a3569f6e, and 34 in 4,500 on f58c21d0. No run of CI is sure to have a fence beside other faults. |
| `deletes_of_tiny_values_free_nothing.py` | Repaired and new values together still take at least half of the freed space. The tiny values failed and the control passed, in one run each. |
| BK-35's and FE-19's expected failures | An expired cursor prevents the wrong state as well as an omission or an entry. Both tests require the loss and the error, and have a case that must not expire. |
| BK-39's expected failure | It passes with the same assertions. More keys keep the transfer running. The case with a member of 0.4.0 is a `fail` case. |
| `CopyMergerTest` | VE-63's test moved to `EndedSequenceTest` with its history. A page may be refused only where repair's result depends on the holder check. |
| ST-33's tests | The checkpoint must succeed again. The deleted tests covered the undone design, and the two cases that it had fixed are expected failures. The new design's revival is the known issue [ST-49](bugs/ST-49.md). |
| `LateMarkerTest`, `LaggingStampTest` | The expected failures of VE-64 and VE-70 pass, and each remainder has a new one. |
| `HostIdentityTest`, and the scripts of CL-60 and FE-3 | Only the set-up or a precondition changed, so that each reaches its check. |
| ME-68's script | It omits only the watermark of a node without partitions. On an unfixed build that node is still a replica, and the count of copies is unchanged. It was not run on one. |
| `StandbyTest.incrementIsAdmitted…` | It runs first with the same assertions, because other tests trim the logs. `BackupFaultTest.incrementYieldsOnly…` covers the end of the yielding. |
| CL-53's and CL-63's undone fixes | CL-53's test and script are expected failures. CL-63's deleted test demanded the undone behavior, and its README row has its former text. |
| `data-model.md`, late higher sequences | It still promises more than 0.4.0. A read's new `UNAVAILABLE` is a recorded cost of [VE-76](bugs/VE-76.md). |

`HealthHistory`, `HttpConnectionTest` and `WorkingNodeTest` are stricter. `holders.pml` has a separate assertion for bans, and its earlier searches keep theirs.
`RestartedWriterTest`, `SlowDotQuorumTest`, `ExamplesIT`, `FakeNode`, `DiscardServer` and the other scripts keep their assertions.

## The changes since c2f41e67

The independent testers of each group of fixes (models) reviewed these by reading.

| Check | Verdict |
|---|---|
| Two reproducers' repeated writes ([CK-13](bugs/CK-13.md)) | As strict for their bugs. An `UNAVAILABLE` attempt excuses one sibling with its key and value, and never the backup's value. |
| `restore_destroys_rewritten_sequence.py` | It repeated a restore that was refused during the upgrade. That was weaker: in a trial, the stale replica was repaired before the second restore. Such a run is now inconclusive. |
| FE-19's clone test | Splitting it is justified, but it accepted a premature expiry. It now requires the clone to count at the first expiry. |
| `RestartedWriterTest` | It had lost the clock step without a record. The case is back. |
| ST-49's watermark test | Stricter on the rule. `LogStore.offerSkippedWrites` had lost its test and has one again. The boundary of 1 ms has none. |
| Two `CorruptionTest` cases | They no longer require a reported loss at the start that merges. That is the intended change, and their checks of the data remain. |
| CL-53's expected failure | Its replacement was weaker. It is back, with the undoing of that fix ([CL-81](bugs/CL-81.md)). |
| `FeedConsumer` | Its excuse for a stopped clone was too wide, since a clone inherits the original's record of a sole copy. That record must now have risen under the clone. |
| `restore_misorders_backups_around_clock_step.py` | Its expected failure masked the order that must pass, which is a case of its own now. `RestartedWriterTest` has its rollbacks of 200 and 900 s back. |
| `CopyMergerTest`, `EndedSequenceTest`, `LaggingStampTest`, `FrameFuzzTest`, `BackupFaultTest`, the cases of CL-73 and ST-49 | Stricter |
| `HostIdentityTest`, `ProxyTest`, `StoreFixture`, `FaultyDisk`, `CompletenessTest` | As strict |

## Commits 0cbeeee7 and 468a4306

A fixer of backups (a model), who wrote neither, reviewed these by reading.

| Check | Verdict |
|---|---|
| `FeedConsumer` | Stricter. It only adds a condition to the recording of an excuse, and only for a clone. The previous cursor is passed before it is replaced. |
| `restore_misorders_backups_around_clock_step.py` | Stricter. Each order has a case with and without `--link`, and the comparison is unchanged. The two cases in order must now pass. |
| `RestartedWriterTest.restartAfterBackwardStepAndRollback…` | Stricter. It keeps the earlier rollback and its assertion, and adds two lengths. |

## The last changes of 0.4.1

Independent testers (models) read each change, and ran no mutation.

| Check | Change | Verdict |
|---|---|---|
| `changes_cursor_skips_unread_terminal_output.py` | It accepts the refusal of [FE-27](bugs/FE-27.md) if no cursor was saved. | It still fails on the old bug. |
| `FakeNode` | Its confirmation extends the requested cursor, and it can report clocks. | At least as strict |
| `backup_resumed_after_rollback.py` | It no longer accepts a refusal. | Stricter |
| The test of [BK-78](bugs/BK-78.md) | It has six cases. | Stricter |
| `ClockHistory` | An erased host adopts its peer's lag, as a new one does ([VE-53](bugs/VE-53.md)). | Accepted, and slightly less strict. It excuses no new kind of answer, but can excuse VE-53's symptom for a shorter real lag: the adopted lag also grows while the host is down, survives the return of an old disk, and is a maximum over all peers. It has no test of its own. |
| `LateMarkerTest` | The expected failure of [VE-79](bugs/VE-79.md) became a test with six cases. | As strict or stricter. Case `0, 0, 3600` has the old steps and assertion, and also requires that no hint remains. |
| `LaggingStampTest` | A helper requires that `writer:1` is absent, instead of an empty read. | As strict for this test. The read covers only `KEY`, whose only write is `writer:1`. The helper would accept another value, which the test never writes. |

## Commits 50b778e2 and d7b2a939

The independent tester of that fix of [ST-33](bugs/ST-33.md) (a model) reviewed its changed check by reading.

| Check | Verdict |
|---|---|
| `SkippedWriteTest.lastCopyOfAHintedWriteReturnsWhileALossIsUnacknowledged` | Stricter on the detection and the fence, but weaker on the hold of the watermarks. Its replacement covered no fallback, reboot or period before the loss record. |

A fixer (a model) confirmed that the test passes without the hold, and added those cases to `SkippedWriteTest`. No one else has reviewed them.

| Test | Covers | Fails |
|---|---|---|
| `lastCopyOfAHintedWriteReturnsWithoutALossRecordOfItsPartition` | A merged write on a replica and on a fallback, across a reboot | Without the hold, in both cases |
| `skippedWritesStopAllWatermarksUntilTheyAreMerged` | Now also a fallback and a reboot | Without the hold, in both cases |
| `skippedWritesStopAllWatermarksUntilTheNodeIsCaughtUp` | A rebooted fallback before any loss record | Without the hold, and if it starts only with a record |

| Check | Verdict of a further independent tester (a model), by reading |
|---|---|
| The test of [CK-14](bugs/CK-14.md) | Slightly weaker, and justified: it allows one more flush for each 128 requests. |
| `SkippedWriteTest` in cade7c08 | Stricter. It keeps every earlier assertion. |
