# ST-33: Read errors of one file destroy intact history

Status: fixed, except during a start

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

**What remains.** A replay runs before the node has peers. It waits for an unreadable block until the timeout, and then reports a loss and continues. A block of the log's tail, or of a run that the replay looks up, that fails every read for over 2 minutes of a start
and recovers later is thus still given up. `CorruptionTest.keepsLastCopyThatIsUnreadableDuringWholeStart` is the expected failure. Without direct I/O, a bad sector in the index still needs a new disk.

**Tests.** `RunFaultTest.unreadableFileDropsNothingWhileItMayHoldLastCopies`, `CorruptionTest.keepsValueInBadSectorUntilTheTimeout` and `replayWaitsForBlockThatBecomesReadableAgain` failed with the former rule.
`RunFaultTest.badSectorIsDroppedWithoutReadsOnceOtherNodesHoldItsData` covers the repair, and `unreadable_file_is_refilled_from_peers.py` does so on real processes. The script that showed the bug is `transient_errors_of_one_file_drop_history.py`.

**Cost.** A real bad sector raises `DISK_ERROR` for 2 minutes before its repair, or delays a start by as much. While a peer is down, catching up or failing too, it is not repaired, and a refill that needs the block waits for it or for the operator. Those waits could be circular: see [ST-46](ST-46.md), [ST-47](ST-47.md) and [ST-48](ST-48.md).
