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
The replay now only skips the block, and the store keeps the next start able to repeat it, as after a crash:

- It writes no checkpoint, runs no maintenance, imports no run and keeps the files that no replayed record refers to.
- It logs no write as the first of its key, since a skipped run may hold that key.
- It leaves a gap in the commit sequence. A later complete replay thus reports a loss too, and the node passes the recovered writes on as an old disk does.

That ends when the data loss check lists no risk. The node tells a peer that has lost its disk that its own writes are not replicated, or that peer's catch-up from it would pass for the proof.
A peer that has only rebooted is not told, so a sector that a power loss has torn on one node needs no operator. Neither is a peer of 0.4.0, whose query does not say why it asks.
The proof of ST-46 does not apply, because no sync lists a skipped write.

| Option for the start | Why not |
|---|---|
| Refuse all operations until the proof | After a power loss, the peers need a sync from this node before they can give it. |
| Merge the block when it recovers, without a restart | It needs a second replay path for deltas, value segments and imports, and merges them out of order. |
| Write checkpoints, and hold only the replay position | The skipped records would be merged after later ones, and the dropped entries of a run would be final. |

`CorruptionTest.keepsLastCopyThatIsUnreadableDuringWholeStart` was the expected failure. It, `skippedBlockIsGivenUpOnlyOnceNoRiskRemains`, the two `…UnreadableDuringWholeStart` tests of runs and `IncompleteReplayTest` fail without the fix.
In `unreadable_log_at_start_loses_last_copies.py`, 8 of 500 keys were missing until the restart, and none after it. With `--keep-disks`, the node gave the block up by itself (1 run each).

While a related node is down, failing or has lost its disk, such a node refuses writes once its state cache is full, and frees no log. Two related nodes that both skip a block wait for the operator.

**Tests.** `RunFaultTest.unreadableFileDropsNothingWhileItMayHoldLastCopies`, `CorruptionTest.keepsValueInBadSectorUntilTheTimeout` and `replayWaitsForBlockThatBecomesReadableAgain` failed with the former rule.
`RunFaultTest.badSectorIsDroppedWithoutReadsOnceOtherNodesHoldItsData` covers the repair, and `unreadable_file_is_refilled_from_peers.py` does so on real processes. The script that showed the bug is `transient_errors_of_one_file_drop_history.py`.

**Cost.** A real bad sector raises `DISK_ERROR` for 2 minutes before its repair, or delays a start by as much. While a peer is down, catching up or failing too, it is not repaired, and a refill that needs the block waits for it or for the operator. Those waits could be circular: see [ST-46](ST-46.md), [ST-47](ST-47.md) and [ST-48](ST-48.md).
