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
A node that answers `UNDETECTED` lists these processes, and `HistoryCheck` skips a pair if the other replica's witness is among them. A source that an exclusion has omitted is not recorded, nor is a process that has been suspended.

| Rejected by reasoning | Why |
|---|---|
| The source's exact position at the sync | A page between the sync and the node's first final answer moves the witness beyond it. |
| The node answers `REPORTED` if no peer has rebooted during its catch-up | It needs no change in the feed, but proves nothing after a power loss of two nodes, the likely cause of a short rollback. |
| A position report after every page | It costs calls for each page, and the peers keep offsets in memory for 5 s. |

**What remains.** If the rolled-back node does not answer the page in which the other shows its loss, the cursor keeps only that status, and not the lost position. It then expires as before. So it does if the other replica had been suspended.
The position would need a new field in the cursor, which the proxies of earlier releases parse.

**Tests.** `ChangeFeedTest.resumesAfterAnUndetectedRollbackAndALaterDiskReplacement` was the expected failure. `expiresACursorIfAnUndetectedRollbackPrecedesTheSyncFromAnErasedDisk` fails if a process counts before the syncs.
`resumesAfterAnUndetectedRollbackAndAPageThatOnlyTheReplacedDiskAnswers` is expected to fail. The simulator's consumer does not excuse the expiry. It has not run on real processes.
