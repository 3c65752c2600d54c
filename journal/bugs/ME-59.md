# ME-59: One corrupt byte in a partition that a dead node does not replicate stops the watermark

Status: partly fixed

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0). A regression of ME-38 and ME-41, which the journal and membership.md state as a cost.

**How it showed.** One of 5 nodes dies. 35 s later, one byte is corrupted on another node, in a partition of which the dead node is no replica. Repair restores the value. `--erase` replaces that disk instead. `node.absence_timeout_ms=60000`. 60 s after the restoration there is no fence, and the watermark lags 135 s. `COPIES_MISSING` says "stop no node", and the removal needs `--accept-data-loss`. 0.4.0 fences within 2 s, lags 11 s, and permits the removal.

**Cause.** `LastCopyTracker.awaitsConfirmation` waits after any known loss, in any partition. The wait ends only with the dead node's return or removal.

**Fix.** The loss of known data ends when that data is shown to exist elsewhere. Such corruption then counts like a reboot: the fence proceeds, and the removal is refused.

- The first fix covered a partition that does not list the absent node, which the script's does.
- The store now reports the metadata that a key had before a value was dropped. `CorruptKeys` ends that loss once every present replica, and at least two, has that state. The result is saved, so a later restart does not undo it.

**Not covered.** An erased disk, a corrupt block of keys, over 32,768 metadata entries, and a restart before the check leave unknown what was lost.
[ME-60](ME-60.md#why-no-fix-is-possible) has the two histories. The mutant `DEFER_AFTER_KNOWN_LOSS` of `holders.pml` fences there, and leaves the last copy on an unlisted node.

**Tests.** `WithdrawalTest.repairedValueDoesNotPreventTheFenceAlsoAfterARestart`, `corruptionPreventsTheFenceOnlyInAPartitionThatListsTheNode`, `CorruptionTest.reportsTheMetadataOfACorruptValue` and `second_fault_prevents_fence.py`, whose `--erase` is the expected failure.
`withdrawnNodeThatWroteUnobservedIsNotFencedAfterAFaultOfItsPartner` shows that a corrupt second-last copy still prevents the fence.

**Cost.** While a member is absent, a damaged node looks its damaged keys up on the replicas.
