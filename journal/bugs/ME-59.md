# ME-59: One corrupt byte in a partition that a dead node does not replicate stops the watermark

Status: partly fixed

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0). A regression of ME-38 and ME-41, which the journal and membership.md state as a cost.

**How it showed.** One of 5 nodes dies. 35 s later, one byte is corrupted on another node, in a partition of which the dead node is no replica. Repair restores the value. `--erase` replaces that disk instead. `node.absence_timeout_ms=60000`. 60 s after the restoration there is no fence, and the watermark lags 135 s. `COPIES_MISSING` says "stop no node", and the removal needs `--accept-data-loss`. 0.4.0 fences within 2 s, lags 11 s, and permits the removal.

**Cause.** `LastCopyTracker.awaitsConfirmation` waits after any known loss, in any partition. The wait ends only with the dead node's return or removal.

**Fix.** Corruption in a partition that does not list the absent node now counts like a reboot: the fence proceeds, and the removal is refused. After a restart of the damaged node, it counts for all partitions again.

**Still open.** An erased disk, and corruption in a partition of which the absent node is a fallback, as in the script. The two nodes may have acknowledged a write there unobserved. Fencing after one known loss is the mutant `DEFER_AFTER_KNOWN_LOSS` of `holders.pml`, which leaves the last copy on an unlisted node: the watermark would pass an acknowledged write after a single detected fault. A fix needs evidence that the two did not write together.

**Tests.** `WithdrawalTest.corruptionPreventsTheFenceOnlyInAPartitionThatListsTheNode`, and the expected failure of `second_fault_prevents_fence.py`.
