# ST-33: Read errors of one file destroy intact history

Status: fixed

**Found by** the independent storage tester (a model). [ST-30](ST-30.md) had recorded the rule as a limit.

**How it showed.** Two nodes acknowledged 5,000 history keys, and one of their disks was destroyed. During the refill, reads of one `.runs` file of the other failed for 10 s. No byte was damaged, and quorum reads found at most 1 key afterwards.

**Cause.** Sixteen immediate failures beside a readable block counted as a [bad sector](../bad-sectors.md), which read as zeros. One such block in a run's directory dropped the whole run, and its files were then removed.

**Fix.** Invariant: a failed read proves nothing about the bytes. `BadSectors` tracks the block, and reads of it fail. `BadSectorCheck` reads it again every second.
It reads as zeros only after `storage.read_error_timeout_ms`, and while the data loss check of a forced removal lists no risk for this node: its peers answer, have working disks and are caught up. A confirmation is valid for 5 s.
A bad block that only a read-ahead touches fails no read.

That proof does not depend on a control read, so it also works without direct I/O. There, the keys of a run's bad sector are now fetched again, and one in the log's tail no longer prevents a start.

**Options that were not built.**

| Option | Why not |
|---|---|
| Never give a block up, and replace values one by one | The keys of an unreadable key block are unknown, so nothing could request them. |
| Drop the entries, keep the file and merge it again when it recovers | Reads would miss the writes meanwhile, and the late merge could revive collected deletes. |
| Take the watermark as the proof | A bad block above the watermark fails the syncs that advance it. |
| Refuse to start with an unreadable log | A power loss can tear a sector on several nodes at once, and the operator's remedy would destroy more. |

**During a start.** A replay runs before the node has peers, and the first fix let it give a block up after the timeout. Its next checkpoint made that final.

*An attempt that was undone.* The store wrote no checkpoint until the data loss check listed no risk, so that the next start could repeat the replay. The independent tester of the storage fixes (a model) showed two regressions:

- `skipped_blocks_stop_all_writes.py`: two nodes that had each skipped a block waited for each other, and refused all writes once their state caches were full. So did one beside a node that was down.
- `skipped_block_outlasts_forced_removal.py`: after a forced removal, the node waited for its own confirmation.

The mistake was to make checkpoints, which every write needs, depend on other nodes.

*The fix.* Invariant: nothing waits for a skipped block, and its bytes stay. `SkippedWrites` keeps a hard link of the log segment outside the manifest, with the addresses of its skipped blocks and refused deltas.
After each later start, the node reads those blocks once, and merges the writes that overlap them. A gap in the commit sequence makes a replay before the next checkpoint report a loss, so the node passes its writes on as an old disk does.

A write is ignored once a replica is complete to it, since its successor may be forgotten. A `DATA_LOSS` stops the complete times, so a last copy stays above them until the operator acknowledges the loss.
The first version merged during the start, by the store's own watermark, and caused [ST-49](ST-49.md).

| Option for the start | Why not |
|---|---|
| Refuse all operations until the proof | After a power loss, the peers need a sync from this node before they can give it. |
| Give the block up once the state cache is full | Load would decide whether a last copy survives. |
| Read the link repeatedly while the node runs | Each failed read can stall the device for seconds, for as long as the sector is bad. |
| Delete the link once the data loss check lists no risk | A peer's catch-up from this node would pass for the proof. |
| Keep the entries of a run's unreadable block, and skip the delta that needs it | The replicas would differ in a key that this node cannot list, so catch-up and the proof could wait for each other. |

`CorruptionTest.keepsLastCopyThatIsUnreadableDuringWholeStart` and `mergesSkippedWriteAfterCheckpointsAndRestarts` fail without the merge.
The script is `unreadable_log_at_start_loses_last_copies.py`. A sector that never recovers keeps the retained files on the disk until the operator deletes them.

*Runs and bulk repair.* At first only values in the log were recovered. The record of a start now also has a copy of each run whose entries the replay drops, in which only those entries are live, and the addresses of deltas whose value segment it did not find.
It links that run's segments. After a skipped log block it also links every segment of values or runs that has grown since the checkpoint, since the block may refer to any of them. A linked file is not truncated, and its id is not reused.
The store still drops the entries at once, so no checkpoint waits. They return as ordinary writes under the rule of ST-49.

`RunFaultTest.keepsRunThatIsUnreadableDuringWholeStart`, `RunShippingTest.keepsImportedRunWhoseRecordIsUnreadableDuringWholeStart` and `keepsImportedRunThatIsUnreadableDuringWholeStart`, and all 5 cases of `BulkWritesTest.keepsValuesWhoseRecordsAreUnreadableDuringWholeStart` failed before.
`RunFaultTest.keepsSkippedRunAfterItsSegmentsAreFreed` covers the links. On real processes, `unreadable_run_at_start_loses_last_copies.py` lost all 4,900 keys before, and passes (1 run each).

*Skipped `HINTED` writes.* The independent tester of the fix of ST-49 (a model) let two of five nodes skip the same writes, with a grace period of 5 s. When one could read them again, its 110 `OK` writes returned, and none of its 190 `HINTED` ones, in 2 of 2 runs.
A `DATA_LOSS` stopped only the partitions that both nodes replicate. The complete times of the others passed the writes, so the merge omitted them and deleted the files.

Invariant: a skipped write counts as an undelivered hint while its node has an unacknowledged loss, or has not caught up and may still find one. The node's delivered floor then stands still, as under a restore, and so does every complete time.
The merge rule is unchanged, so ST-49 stays fixed. A record with an omitted write now keeps its files, and the log gives their number.

| Option that was not built | Why not |
|---|---|
| Ignore a complete time that advanced while two nodes had lost data | The successors are forgotten by then, which is ST-49. A write also does not name its second holder. |
| Stop all watermarks for every `DATA_LOSS` | It costs collection in clusters that have no skipped write to recover. |
| Stop them for every skipped write | One bad sector would stop all collection, without a health check that names it. |

Both cases of `SkippedWriteTest.lastCopyOfAHintedWriteReturnsWhileALossIsUnacknowledged` fail without the hold, and also if it starts only with the loss record. `CorruptionTest.keepsSkippedWriteThatTheSinkOmits` fails if the files are deleted.
The tester's script, both cases of `watermark_passes_skipped_hinted_writes.py` and the script of ST-49 passed (1 run each).
The cost is that no partition collects metadata during such a catch-up or until the acknowledgement, and that files with omitted writes stay until the operator deletes them. Each start reads them again.

*The procedure.* The documents allowed the disk's replacement after the log line of the merge. The same tester lost 1,000 of 1,000 keys that way in 2 of 2 runs, since the second copy took another 2.7 s.
The procedure now waits for `weir repair verify`. `disk_replacement_after_skipped_write_merge.py` follows it, and passed (1 run).

*Losses without a `DATA_LOSS`.* Two faults raised none if the nodes shared no partition, or if the first had caught up before the second failed. The watermark then passed the last copy of a `HINTED` write after about the grace period.
The replicas have no trace of such a key, as when its successor is forgotten, so the merge cannot decide it. The loss must be found before the watermark passes.

Invariant: a node with skipped writes records a `DATA_LOSS` if it and a related node on another host have lost data, and neither has confirmed the other. `LastCopyTracker` already kept that state durably on both.
Its queries and its responses now list the nodes that may hold the sender's last copies, since either node can confirm the other first. A forced removal of an unconfirmed partner counts as its loss.
The record covers each partition that lists both, except those of which both are replicas. Until all partners are confirmed, the node stops the watermarks.

The first version looked only 5 s after the start, with the first confirmation. `skippedWritesStopNoWatermarkAfterTheAcknowledgement` then failed: a second `DATA_LOSS` followed a prompt acknowledgement. The node now asks from its start.

*The fence.* The independent tester of the hold (a model) showed that a fence ended it, since `HorizonTree` omits a fenced member. With the node stopped beyond the absence timeout, all 190 `HINTED` keys were lost under an unacknowledged `DATA_LOSS`, in 2 of 2 runs.
The partner had confirmed the node, because only the watermark counted its skipped writes as hints. Now the confirmation and the release of former holders do too, and the existing rules refuse the fence and the forced removal.

| Option that was not built | Why not |
|---|---|
| Refuse the fence of each node that an unacknowledged loss names | It also holds for nodes without skipped writes, and a poll that misses the replicas with the record would permit the fence. |
| Refuse the confirmation until the node has confirmed its partners | Two nodes with skipped writes would wait for each other. |
| Raise `DATA_LOSS` for any two related nodes that lose data together | Without skipped writes, nothing can be recovered, and most such pairs share no write. |

All 4 cases of `SkippedHintTest`, `SkippedWriteTest.lastCopyOfAHintedWriteReturnsAfterTheWatermarkHasPassedIt` and both cases of `nodeWithSkippedWritesIsNotFencedBeforeTheAcknowledgement` failed before. `fence_ends_hold_for_skipped_writes.py --long-stop` passed (1 run).
`lastCopyOfAHintedWriteReturnsWhileALossIsUnacknowledged` had required that the write's partition has no loss record, and now requires one. `skippedWritesStopAllWatermarksUntilTheyAreMerged` covers the hold without it.
The former test has since passed without the hold, so [other tests](../changed-checks.md#commits-50b778e2-and-d7b2a939) now require it. This fix caused [ST-52](ST-52.md) and [ST-53](ST-53.md).

The cost: such a `DATA_LOSS` names more partitions, and is raised even if the two nodes shared no write. Until the merge or the acknowledgement, `COPIES_MISSING` stays, no node that is related to this one is fenced, and a node that has rebooted cannot finish a removal.
The node also keeps another unreadable block for as long, unless its copies are proven as in [ST-46](ST-46.md).

A partner of an earlier release sends no such list, and `skipped_hints_without_shared_partition.py --old-partner` lost all 200 keys with the first fix (1 run). During an upgrade, the node now also sends the two queries of the data loss check.
They cannot tell a lost disk from a reboot with a failing one, so that raises `DATA_LOSS` too. The script passed with and without that option (1 run each).

**Tests.** `RunFaultTest.unreadableFileDropsNothingWhileItMayHoldLastCopies`, `CorruptionTest.keepsValueInBadSectorUntilTheTimeout` and `replayWaitsForBlockThatBecomesReadableAgain` failed with the former rule.
`RunFaultTest.badSectorIsDroppedWithoutReadsOnceOtherNodesHoldItsData` covers the repair, and `unreadable_file_is_refilled_from_peers.py` does so on real processes. The script that showed the bug is `transient_errors_of_one_file_drop_history.py`.

**Cost.** A real bad sector raises `DISK_ERROR` for 2 minutes before its repair, or delays a start by as much. While a peer is down, catching up or failing too, it is not repaired, and a refill that needs the block waits for it or for the operator. Those waits could be circular: see [ST-46](ST-46.md), [ST-47](ST-47.md) and [ST-48](ST-48.md).
