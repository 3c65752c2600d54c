# ST-52: A node without partitions never ends the hold of its skipped writes

Status: fixed

**Found by** the independent tester (a model) of the last fix of [ST-33](ST-33.md), which caused it.

**How it showed.** One of five nodes was killed during its `node remove`, and skipped log blocks at a start after its partitions had moved. It stayed a member and the watermark stayed 0, in 3 of 3 runs. No key was lost.

**Cause.** Only a catch-up ends the loss of a disk, and a node without partitions has none. `mayHoldSkippedLastCopy` therefore stayed true, so the node never confirmed itself and was never released as a former holder.

**Fix.** Invariant: the hold waits for a catch-up only on a node that owns a partition. Any other node holds for its unacknowledged loss records, and stops the watermarks until its partners are confirmed, like a node that has caught up.
A partner's query reports its lost disk before the node answers, so no confirmation precedes the record. An answer from an outdated view confirms nothing. The loss of the disk itself stays recorded, and the hold resumes if the node gets a partition.

**What remains.** The query of a 0.4.0 partner does not report its lost disk. Without the delay of a catch-up, it could confirm the node before the node has asked it, and a real loss would raise no `DATA_LOSS`.
By that reading, the hold stays until the upgrade has finished. The removal and the watermarks then resume.

**Tests.** `SkippedWriteTest.removalOfANodeWithSkippedWritesFinishes`, `removalOfANodeWithSkippedWritesWaitsForTheAcknowledgementOfALostPartner` and `SkippedWriteUpgradeTest.removalOfANodeWithSkippedWritesFinishesAfterTheUpgrade` fail without the fix.
`removalOfANodeWithSkippedWritesFinishesDuringTheUpgrade` is expected to fail. `skipped_block_stops_node_removal.py` passed (1 run).

**In 0.5.0.** The remaining case needed a member of an earlier release in the same quorum. Peer protocol 8 has none.
