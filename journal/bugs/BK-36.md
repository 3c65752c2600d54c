# BK-36: After a rollback of all disks, increments and links skip new writes

Status: fixed

The independent backup tester (a model) found it on real processes. `weir backup --since` exited with 0, and the chain lacked 500 of 500 new keys.

**Cause.** The stamp clock returns to the snapshot too. The logs did not know the cursor's positions and skipped to their ends, but their stamps were below its resolved stamp, so that counted as no gap. Later, a rewind to that stamp would be too short.

**Fix.** An unknown position is always a gap. A log also checks how its clock got past the resolved stamp after that position. In the same history, a later process starts above the stamp, or jumps over it when it hears from a peer.
If the clock is still below it, or a block's duration shows that it ran through it, the log offers no rewind. Two such replicas give `CURSOREXPIRED`, also through a coordinator of 0.4.0 and for its cursors.

**Tried.** Comparing only the current clock misses a consumer that returns later. Expiring at any two unknown positions would break cursors across disks that are replaced one at a time.
The first version counted a replay as uptime, and ended a block at its last entry's stamp. A replay or a refill could then look like another history.

**Tests.** `ChangeFeedTest.expiresACursorAfterAllDisksReturnToSnapshots` failed without the fix, for snapshots of stopped and of running nodes, at once and after the clock had passed the stamp. `ChangeLogHistoryTest` and `resumesAfterALongOutageOfAllNodes` cover the same history. `increment_after_rollback_omits_writes.py` passes.

**Cost.** One more empty block for each start. Snapshots that are newer than the resolved stamp can go undetected: all new writes are then delivered, but a consumer keeps those that the rollback undid. The same holds if two replicas' disks are also replaced before its next request, and it can then miss writes too.

## The fix was incomplete

A second independent feed tester (a model) added one restart after the rollback, and the chain again lacked 500 of 500 new keys. The clock passed the resolved stamp during a downtime, or in an open block that `SIGKILL` lost. The next process then started above the stamp, which counted as the same history.

**Fix.** A log that has diverged from a position offers a rewind only if it has no earlier history, or a block records the jump to a peer's clock. Such a block is now sealed within a second, so that it survives a crash.
That rewind goes to the log's first block, because the stamps do not show where the histories diverged. Two nodes that jump to a third one's rolled-back clock therefore still deliver the new writes that they retain.

**Tried.** On paper, refusing every diverged log. That would expire a cursor after two rollbacks of single nodes, which the feed promises to survive.

**Tests.** `ChangeFeedTest.expiresACursorAfterARollbackAndAnotherRestart` failed without the fix. `resumesAfterRollbacksAndCrashesOfOneNodeAtATime` covers the same history. The script is `increment_after_rollback_and_restart_omits_writes.py`.

**Cost.** One more block for each jump of the clock. A cursor that needs a rolled-back node's log repeats all of it. A cursor can expire if two nodes are each rolled back, and crash within a second of their first contact with a peer.
With snapshots of running nodes, the position's process is still in the log, so the further restart can hide the rollback. All new writes are then delivered, but a consumer keeps those that the rollback undid.

## A cursor proves its history

Both fixes above infer a rollback from the stamp clock, so they missed snapshots that are newer than the resolved stamp, and lost their evidence with the disks.

**Fix.** A cursor has a *witness* for each owner: the durable position of its commit log after the page's reads and write-backs. A node tells from its recorded starts whether its directory has that position.
If it does not, but a peer remembers the position, the cluster has seen the loss, and reports a `DATA_LOSS` if a second replica was lost with it. If two replicas of a partition have positions that nobody remembers, `HistoryCheck` expires the cursor.

- A node and its peers exchange the last positions of its 16 latest processes, so disks that are replaced one at a time forget none.
- A node's answer is final only once it counts, because it has heard from its sources by then.
- One unknown position is ordinary: a disk can be lost before its next report. The witnesses of silent replicas are then flagged, so that their answers can come in a later poll. Until then the cursor is not caught up.
- A full backup advances its cursor's witnesses after each partition's export.

**Tried.** On paper: a history id for the cluster, which a snapshot restores too. Expiring at any two missing positions, which breaks a cursor across replaced disks.
The overlaps that `LateRollbackDetector` records, which are lost with the disks. Keeping an unknown witness until all replicas have answered, which expires a cursor after two unrelated losses beside a dead node.
The witnesses first had a new cursor format, which a proxy of 0.4.0 refused with `ERR`, because it parses what it forwards. They now follow what it reads as a scan position, and `released_proxy_forwards_feed_cursor.py` checks that.

**Tests.** In `ChangeFeedTest`, `consumerDropsAWriteThatARollbackToRecentSnapshotsUndoes`, `expiresACursorAfterARollbackAndTheLossOfEveryDisk` and `expiresACursorAfterARollbackBesideAStoppedNode` fail without the fix.
`resumesAfterAPowerLossAndTwoReplacementsOfEveryDisk` covers the same history. The script is `short_rollback_keeps_undone_writes.py`.

**Cost.** A page takes one more round trip after a write-back, an oversized key or a restart. At first every page with keys did, which left a busy cluster too little of the deadline. A cursor has about 16 more bytes for each node, which need protocol 7. HTTP headers may therefore have 112 KiB, not 80.
A cursor of 0.4.0 gets its witnesses with its first page, and until then only the clocks show a rollback.

## Rollbacks that one witness shows

The rule above needed two unreported positions in one partition of the restored ring. Its author (a model) listed three other cases, and the simulator confirmed each.

| Case | Fix |
|---|---|
| The snapshots precede the addition of the cursor's replicas. | A ring keeps the id of every former member, and a witness says whether its node was a replica. An unknown replica expires the cursor if a quorum of each partition counts in the coordinator's view. Otherwise that view may be stale, and the reply is `UNAVAILABLE`. |
| A peer remembers one position but not the other. | A node tells whether it has detected the loss of that process at all. If not, it reports no `DATA_LOSS`, so a reported position of a second replica expires the cursor. So does the lack of any second witness. |
| The second replica is silent and under a complete exclusion. | After an undetected loss, the cursor waits for it too. |

**Tests.** In `ChangeFeedTest`, `expiresACursorAfterARollbackToOtherReplicas`, `expiresACursorOfOneSlotAfterARollbackToTwoFormerReplicas`, `expiresACursorAfterARollbackOfWhichAPeerRemembersOnePosition` and `waitsForAnExcludedReplicaAfterAnUndetectedRollback` fail without the fix.
`staleCoordinatorDoesNotExpireACursorOfANewReplica` covers a stale view. None of these ran on real processes.

**Cost.** A rollback of one node by less than its last report is undetected too. If another replica loses its disk before the cursor's next page, the cursor expires. If one is down, the cursor is not caught up until it returns or is removed.
A coordinator that has not yet heard of a new replica refuses the cursor until it has.

**What remains.** Each case has a test that is expected to fail.

- A cursor has some of the slots, and all their replicas have moved to nodes that were already members. Asking those former owners for their witnesses was not built.
- One replica has detected its rollback, and the other has not and is silent at the next page. Waiting for silent replicas after every detected loss would let one stopped node fail increments, so it was not built.

## The last two cases

**Fix.** The result no longer depends on which replicas answer in which poll.

- If a partition has fewer than two replicas with a witness, the former replicas that are still members are asked first. An undetected loss in one expires the cursor. Two of them had each write, so one may be silent.
- The witness of a silent replica records the worst answer of its peers. Its own later answer is judged as if both had come in one poll. The cursor can catch up meanwhile, because that replica may still have the write, so one stopped node fails no increment.

The second rule also fixes the opposite order, which was not listed: the undetected replica answers first, and the reported one later.

**Tried.** With the record alone, the first page after the node's return still passed, because the coordinator had cooled that node. A listing now always asks a node whose answer it awaits.

**Tests.** Both expected failures pass. `expiresACursorAfterARollbackWhoseReportedReplicaAnswersLater` and `expiresACursorAfterARollbackToFormerReplicasWhileTwoOfItsOwnAreDown` failed before too.
`resumesAfterTransfersToOtherReplicasWhileAFormerOneIsDown` and `resumesAfterADetectedRollbackBesideAStoppedNode` cover the same histories. None ran on real processes.
Of the 200 seeds from 900000000, seed 900000029 expired a paused cursor after a rollback of one node by 0.9 s and another node's later loss. That is the cost of the previous section, and the open bug [FE-28](FE-28.md).

**Cost.** One more round trip after two replicas of a partition have moved between pages, and `UNAVAILABLE` if two former replicas are then down. A listing waits at least 60 ms for a silent replica whose peer has lost its position.
