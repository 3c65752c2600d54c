# FE-28: A cursor expires after an undetected rollback of one replica and the later loss of another

Status: partly fixed

**Found by** the simulator, in seed 900000029. It fails at the same simulated time before and after the last fix of [BK-36](BK-36.md#the-last-two-cases), so it comes from the [earlier rule](BK-36.md#rollbacks-that-one-witness-shows). Release 0.4.0 has no witnesses.

**How it showed.** A consumer paused. One replica was rolled back by 0.9 s, and caught up. 24 s later the status was healthy, and a second replica's disk was erased. No write was lost, but the cursor got `CURSOREXPIRED`.

**Cause.** The first node lost its witness position before it reported it, so it answers `UNDETECTED`. Had both replicas been lost together, no `DATA_LOSS` would report it, so `HistoryCheck` expires the cursor at any second missing position.
No node records that the first replica synced from the second one between the two losses. A page in between renews the witness once the first node has caught up, and the cursor then resumes.

Seed 953000176 has the same cause on commit 25ecc5f0. It has no clone, although its profile allows them. One node was rolled back by 1.2 s, and gave its first final answer 16 s after its restart.
The consumer's pages in that time kept the old witness, and it then paused. After another disk was erased, the first node answered `UNDETECTED` and the second `REPORTED`. Later commits change that seed's course.

**Tried.** Resuming if the rolled-back node remembers a position of the second replica that covers its witness. The expected failure passed, but `expiresACursorAfterARollbackOfWhichAPeerRemembersOnePosition` failed: the consumer kept an undone write.
A node also learns the positions of its peers' lost directories, so remembering one proves no sync from it.

**Fix.** `PeerSurvivals` records each process of a peer that answers after this directory has synced all its partitions. Such a process had every write that it had shared with the directory before that start, so the syncs have restored them.
A node that answers `UNDETECTED` lists these processes, and `HistoryCheck` skips a pair if the other replica's witness is among them. A source that an exclusion has omitted is not recorded.
If the node is silent in the page in which the other replica shows its loss, its witness keeps the lost position, in a section of the cursor that the proxies of 0.4.1 skip.

| Rejected by reasoning | Why |
|---|---|
| The source's exact position at the sync | A page between the sync and the node's first final answer moves the witness beyond it. |
| The node answers `REPORTED` if no peer has rebooted during its catch-up | It needs no change in the feed, but proves nothing after a power loss of two nodes, the likely cause of a short rollback. |
| A position report after every page | It costs calls for each page, and the peers keep offsets in memory for 5 s. |

**What remains.** The cursor still expires in three cases. The simulator's consumer excuses none of them, so each can fail a seed.

| The other replica | Why |
|---|---|
| Is suspended between the snapshot and the end of the syncs | It may have resumed from a memory snapshot, and its erased disk cannot tell. |
| Restarts twice in that time | A process names only the position from which it started. |
| Is not the only one that shows a loss while the node is silent | The witness keeps one position. |

**Tests.** `ChangeFeedTest.resumesAfterAnUndetectedRollbackAndALaterDiskReplacement` was the expected failure. `expiresACursorIfAnUndetectedRollbackPrecedesTheSyncFromAnErasedDisk` fails if a process counts before the syncs.
Three more tests have a silent node and suspensions. No proxy of 0.4.1 has been run with the new section. It has not run on real processes.
