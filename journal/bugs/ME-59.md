**Fix.** The loss of known data ends when that data is shown to exist elsewhere. Such corruption then counts like a reboot: the fence proceeds, and the removal is refused.

- The first fix covered a partition that does not list the absent node, which the script's does.
- The store now reports the metadata that a key had before a value was dropped. `CorruptKeys` ends that loss once every present replica, and at least two, has that state. The result is saved, so a later restart does not undo it.

**Not covered.** An erased disk, a corrupt block of keys, over 32,768 metadata entries, and a restart before the check leave unknown what was lost.
[ME-60](ME-60.md#why-no-fix-is-possible) has the two histories. The mutant `DEFER_AFTER_KNOWN_LOSS` of `holders.pml` fences there, and leaves the last copy on an unlisted node.

**Tests.** `WithdrawalTest.repairedValueDoesNotPreventTheFenceAlsoAfterARestart`, `corruptionPreventsTheFenceOnlyInAPartitionThatListsTheNode`, `CorruptionTest.reportsTheMetadataOfACorruptValue` and `second_fault_prevents_fence.py`, whose `--erase` is the expected failure.
`withdrawnNodeThatWroteUnobservedIsNotFencedAfterAFaultOfItsPartner` shows that a corrupt second-last copy still prevents the fence.

**Cost.** While a member is absent, a damaged node looks its damaged keys up on the replicas.
