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
A watermark that passes both the write and its successor's period between the query and the hint's delivery would still revive it. That needs the end of a long stall within those seconds, and was not tested.
