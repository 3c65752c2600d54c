# ST-49: A skipped write returns after its partition has moved

Status: fixed

**Found by** the independent tester of the merge of skipped writes (a model). It is a regression from the last fix of [ST-33](ST-33.md).

**How it showed.** One disk of a write was destroyed, and the other node skipped its log block. After `acknowledge-loss` and `node add`, the block became readable and the node restarted.
Quorum reads then returned 13 of 40 replaced values, in 2 of 2 runs. The control without `node add` passed, as did 0.4.0.

**Cause.** `Recovery.mergeSkippedWrite` compared the write with the store's watermark, which is 0 for a hint, for a partition that the node has given up, and after a loss.

A start that changed a key also reported a lost disk. If one block of the segment never recovered, each start merged the others again, so every clean restart with a delivered hint counted as a loss.

**Fix.** Invariant: a skipped write is merged only if no replica of its partition is complete to its horizon. A watermark is at most each replica's complete time, and every sync passes that time on, so one caught-up replica bounds all watermarks.

The start merges nothing. A thread of the running store reads the retained files once, and `SkippedWriteMerger` asks the replicas with `repair.lookup`, which every release answers. It retries until one of them is caught up.
The remaining writes take the path of fetched ones, with its check for late markers. They are logged, so no loss is reported, and the links need no checkpoint before their deletion.

| Option that was not built | Why not |
|---|---|
| Save the highest watermark with the link | A fallback never has one, and a former replica's stops at the transfer. |
| Poll the replicas' watermarks, and save those | A watermark jumps after a stall, also while the node is stopped for its disk. |
| Take the node's own delivered floor | It does not stop for a `DATA_LOSS`, so it would pass last copies. |

**Tests.** `SkippedWriteTest.writeWhoseSuccessorIsForgottenDoesNotReturn` fails for the fallback if the store's watermark is the cutoff. `mergeWaitsForACaughtUpReplica` fails if any answer suffices.
They replace `CorruptionTest.ignoresSkippedWriteBelowTheWatermark`. `CorruptionTest.blockThatNeverRecoversMakesNoLaterStartReportALoss` failed before the fix. `skipped_write_returns_after_partition_move.py` passed (1 run).

**Cost.** A recovered write appears shortly after the start, and not while no replica of its partition is caught up. A skipped hint is now omitted once the watermark has passed it, even if it is a last copy whose loss is undetected ([ST-33](ST-33.md)). 0.4.0 dropped it at once.

**A stall that ends after the query.** The fix left a race, which its author (a model) had recorded without a test. A node that is no replica stored the write as a hint, although it had long reported that time as delivered.
If the complete times had stalled and then jumped before the hint arrived, the replicas forgot the successor, and the hint revived the write. The window was not limited to seconds: it lasted as long as the node could not deliver.

Invariant: a caught-up replica checks the write against its own complete time and stores it, and its watermark does not rise between the two. The node sends it the page with `repair.merge_skipped`, a message of protocol 7.
The replica then backfills the partition, since another replica may already be complete to the write's time.

| Option that was not built | Why not |
|---|---|
| Hold the node's delivered floor from its start until the merge | The tree can still have its earlier report, and a running sync has its target already. |
| Look the keys up, and drop the replaced writes | The successor can be on nodes that do not answer. |
| During an upgrade, delay the merge until it has finished | The recovery after a `DATA_LOSS` would wait for the upgrade, whose `can-stop` waits for that recovery. |

`SkippedWriteTest.replacedWriteDoesNotReturnIfAStallEndsAfterTheQuery` returned the replaced value before. `lastCopyReachesAllReplicasWithoutTheExchange` fails without the backfill. No test delays the replica between its check and its write.
The cost is one backfill, which offers the metadata of the whole partition, for each partition with a merged write.

**What remains.** An earlier release cannot take the page, so the write is still a hint until the upgrade has finished. `SkippedWriteUpgradeTest.replacedWriteDoesNotReturnIfAStallEndsAfterTheQuery` is the expected failure.

**In 0.5.0.** The remaining case needed a member of an earlier release in the same quorum. Peer protocol 8 has none.
