# BK-36: After a rollback of all disks, increments and links skip new writes

Status: fixed, except as the [known issues](../../README.md#known-issues) state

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
