# ME-41: Two healthy holders refuse every write without a metadata quorum

Status: fixed, with a documented limit

**Found by** the audit of limits, and shown by the independent membership tester (a model).

**How it showed.** One of 4 nodes was down for 25 s, and returned after two voters had died. 200 of 200 writes got `UNAVAILABLE`. Release 0.3.0 accepted them.

**Cause.** A withdrawn node was no copy until the leader had polled it.

**Fix.** Invariant: a node counts as a copy for as long as the placement names it. Its withdrawal now proves only that its earlier writes are replicated. It stays listed, and is released a second time after its restoration. Copies count only once the upgrade has finished, since 0.4.0 does not list such a node.

## What a reboot can prove

These two histories give the other nodes the same messages and the same disks:

1. A dies, and B reboots.
2. A returns, and acknowledges a write with B while the two reach nobody. A dies, and B's disk is rolled back across its reboot.

So the write in the second, and a removal without a refusal in the first, exclude each other. The removal is refused. The fence proceeds, because it destroys nothing: if A returns, its write is merged like any old disk's.
A loss that B knows of prevents the fence too.

| Option | Assessment |
|---|---|
| Count the node only until its release | Reasoned. The release takes seconds, and the reproducer returns later. |
| Withdraw only after the absence timeout | Reasoned. A rolling reboot beside a dead node would stop the watermark again. |
| B saves that it has written with A | Reasoned. The rollback removes that record. |

The first model search, with two changes of the holders, held with 25 million states. CI runs it with one change.

**Tests.** `WithdrawalTest.withdrawnNodeWritesWithOneHolderWithoutAMetadataQuorum` and `nodeThatWroteUnobservedIsNotRemovedAfterARollbackOfItsPartner`, `withdrawn_node_refuses_writes_beside_healthy_node.py`, and the searches of `holders.pml` with `WITHDRAWALS=1`. The simulator's oracle no longer excuses a withdrawn node, and `ReachablePairTest` has 120 nodes again.

**Cost.** Two related nodes that fail before either is restored are not fenced; the window was about 15 s. After a related node's reboot, the forced removal of the absent node needs `--accept-data-loss`, which `rollingRebootBeforeTheRestorationDoesNotPreventTheFence` now expects. A forced removal or an automatic address change is also refused beside a silent withdrawn fallback.
