# ME-59: One corrupt byte in a partition that a dead node does not replicate stops the watermark

Status: open

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0). A regression of ME-38 and ME-41, which the journal and membership.md state as a cost.

**How it showed.** One of 5 nodes dies. 35 s later, one byte is corrupted on another node, in a partition of which the dead node is no replica. Repair restores the value. `--erase` replaces that disk instead. `node.absence_timeout_ms=60000`. 60 s after the restoration there is no fence, and the watermark lags 135 s. `COPIES_MISSING` says "stop no node", and the removal needs `--accept-data-loss`. 0.4.0 fences within 2 s, lags 11 s, and permits the removal.

**Cause.** `LastCopyTracker.awaitsConfirmation` waits after any known loss, in any partition. The wait ends only with the dead node's return or removal.

**Test.** `second_fault_prevents_fence.py`.
