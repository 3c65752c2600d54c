# ST-49: A skipped write returns after its partition has moved

Status: open

**Found by** the independent tester of the merge of skipped writes (a model). It is a regression from the last fix of [ST-33](ST-33.md).

**How it showed.** One disk of a write was destroyed, and the other node skipped its log block. After `acknowledge-loss` and `node add`, the block became readable and the node restarted.
Quorum reads then returned 13 of 40 replaced values, in 2 of 2 runs. The control without `node add` passed, as did 0.4.0.

**Cause.** By reading: `Recovery.mergeSkippedWrite` compares the write with the store's watermark, which is 0 for a hint, for a partition that the node has given up, and after a loss.

**Fix.** None was tried. The cutoff could be saved with the link, where no reset reaches it. The merge stays, because without it a last copy is lost.

**Tests.** `skipped_write_returns_after_partition_move.py` is expected to fail.
