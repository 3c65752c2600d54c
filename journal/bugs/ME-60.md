# ME-60: Two deaths 35 s apart stop the watermark, also after the documented remedy

Status: the remedy is fixed; no fix is possible for the window while [ME-41](ME-41.md) is fixed

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0; guarantees.md, Absent nodes). A regression of ME-41. The wider window is a stated cost; the failed remedy is not.

**How it showed.** 9 nodes in 3 zones. Two nodes of one zone die 35 s apart. `node.absence_timeout_ms=60000`; by default the window is over 10 minutes. Both are restored, and neither is fenced (watermark lag 161 s). guarantees.md says that this lasts "until one returns or is removed with `--accept-data-loss`". 40 s after that removal, the other is still not fenced (205 s). 0.4.0 fences both without a command (11 s).

**Cause.** The withdrawn node stays listed, so each release omits two hosts. After the ban, `ReleaseProof.canOmitNodes` accepts only banned nodes or only one host, and not one of each. 0.4.0 has that rule too, so it probably fails the remedy after simultaneous deaths (not run).

**Fix.** When an absent member is banned beside a withdrawn related one, which needs `--accept-data-loss`, the view records `lossAccepted` for the latter. A release may omit such nodes of one host together with the banned ones. They are marked as unconfirmed, so their own removal needs the flag too. Ignoring every banned node would be wrong: after a forced removal that passed the check, the partner has a last copy that nobody gave up.

`holders.pml` now has one ban (`BANS=1`), and the rule holds in 626,778 states. The mutants `OMIT_ANY_HOST_BESIDE_BAN` and `ACCEPT_WITHOUT_MARK` are violated.
A third mutant, which kept the acceptance after the mark had ended, violated nothing, because the node has handed off its data by then. It was dropped.

The remedy needs both nodes to be listed as absent at the removal, which takes 10 s.

## Why no fix is possible

A is a holder that has been silent for any time short of its restoration, and B is a related holder. The other nodes get the same messages in these histories:

1. A is dead. Later B dies, or its disk is erased.
2. A has returned, and reaches only B. B is cut off, and the two acknowledge a write. A dies. B dies, or its disk is erased.

In the second, A and B cannot tell whether the others are cut off or dead. If those are dead, promise 5 demands the acknowledgement, which is ME-41. A then holds a last copy, so its fence would be no proof.
The fence is therefore prevented by a second fault for exactly as long as A counts as a holder. Release 0.4.0 ended that after 15 s, and refused such writes.

| Option | Assessment |
|---|---|
| A release omits a replicated withdrawn node beside another host. | Modelled as `OMIT_WITHDRAWN_HOST`, and violated. |
| Fence both, and refuse their removal. | Reasoned. The watermark would pass an acknowledged write without any disk fault, and a value whose successor has expired could return. |
| A withdrawn node counts only in clusters too small to restore two hosts. | Reasoned. That is ME-41 again from 8 hosts on, and does not help after an erased disk. |
| B writes with A only after it has been cut off for some seconds. | Reasoned. A death by power loss still looks like that. |

**Tests.** `WithdrawalTest.acceptedLossOfOneRelatedNodePermitsTheFenceOfTheOther`, and the second part of `two_deaths_prevent_fence.py`, whose first part is the expected failure.
`withdrawnNodeThatWroteUnobservedIsNotFencedAfterAFaultOfItsPartner` runs the second history, in which only A's return brings the write.

**Cost.** The view has the new field `lossAccepted`.
