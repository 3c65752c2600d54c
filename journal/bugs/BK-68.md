# BK-68: After a disk replacement, one stopped node fails increments

Status: fixed

**Found by.** The independent feed tester (a model), on real processes. It was a regression from the witnesses of [BK-36](BK-36.md#a-cursor-proves-its-history), and in no release.

**How it showed.** A disk failed within a second of a cursor's last page, and was replaced. When another replica stopped later, an increment exited with 1, and a consumer was not caught up until that replica returned.

**Cause.** No peer had heard of the lost disk's position. `HistoryCheck` then waited for every silent replica, which might have been rolled back too.

**Fix.** A node that lacks an unreported position also answers with the positions that it remembers of its peers. It has synced from them before it counts, so it has their reports.
A silent replica whose witness is among those can never answer that it is unreported, so the cursor does not wait for it.

**Rejected by reasoning.** Counting every position of a lost process as reported. That loses the wait after two rollbacks of which only one is detected.

**Tests.** Both cases of `ChangeFeedTest.catchesUpBesideAStoppedNodeAfterADiskReplacement` failed before. `increment_fails_with_one_node_down_after_disk_replacement.py` passes (one run).

**Cost.** One reply for each such cursor has up to 16 positions of each peer. A cursor still waits for a replica that stops within a second of the page before the new disk's first final answer.
