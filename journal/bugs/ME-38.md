# ME-38: A forced removal discards the last copy, on a withdrawn node

Status: fixed

**Found by** the independent membership tester (a model).

**How it showed.** One replica was down for 30 s with an intact disk, and the other two started empty. `node remove --force` passed, and 184 of 184 keys were gone.

**Cause.** A withdrawn and released node was not related to anyone. The two empty replicas therefore did not wait for its confirmation, and it was fenced too.

**Fix.** Invariant: a node stays listed while a placement names it, and needs a release of its own when it is dropped. A node that has lost data waits for every listed node, which prevents both the removal and the fence, also after `acknowledge-loss`. The view marks the absence as unconfirmed, and the status then advises its start. [ME-41](ME-41.md) needs the same invariant.

**Wrong at first.** The confirmation polled the withdrawn node too, so each round waited for a timeout, and a rolling reboot was slower. The test first read the key back from a replica that had never stored it.

**Tests.** `WithdrawalTest.withdrawnNodeWithTheLastCopyIsNeitherRemovedNorFenced`, `forced_removal_discards_last_copy_of_withdrawn_node.py`, and the mutants `WITHDRAWN_IS_UNLISTED` and `DEFER_AFTER_KNOWN_LOSS` of `holders.pml`.

**Cost.** An erased disk or a corrupt value on a related node, before the absent node is restored, prevents its fence. The watermark then waits for its return or removal. A loss that 0.4.0 has stopped tracking is not recovered.
