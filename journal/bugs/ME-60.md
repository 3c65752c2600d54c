# ME-60: Two deaths 35 s apart stop the watermark, also after the documented remedy

Status: partly fixed

**Found by** the independent membership tester (a model). PROMISE (M13 as of 0.4.0; guarantees.md, Absent nodes). A regression of ME-41. The wider window is a stated cost; the failed remedy is not.

**How it showed.** 9 nodes in 3 zones. Two nodes of one zone die 35 s apart. `node.absence_timeout_ms=60000`; by default the window is over 10 minutes. Both are restored, and neither is fenced (watermark lag 161 s). guarantees.md says that this lasts "until one returns or is removed with `--accept-data-loss`". 40 s after that removal, the other is still not fenced (205 s). 0.4.0 fences both without a command (11 s).

**Cause.** The withdrawn node stays listed, so each release omits two hosts. After the ban, `ReleaseProof.canOmitNodes` accepts only banned nodes or only one host, and not one of each. 0.4.0 has that rule too, so it probably fails the remedy after simultaneous deaths (not run).

**Fix.** When an absent member is banned beside a withdrawn related one, which needs `--accept-data-loss`, the view records `lossAccepted` for the latter. A release may omit such nodes of one host together with the banned ones. They are marked as unconfirmed, so their own removal needs the flag too. Ignoring every banned node would be wrong: after a forced removal that passed the check, the partner has a last copy that nobody gave up. `holders.pml` has no bans, so this rule is only reasoned.

**Still open.** Without a removal, two related nodes that die before either is restored are not fenced, which is the cost of [ME-41](ME-41.md). The script requires that too, and still fails. The remedy also needs both nodes to be listed as absent at the removal, which takes 10 s.

**Tests.** `WithdrawalTest.acceptedLossOfOneRelatedNodePermitsTheFenceOfTheOther`, and the second part of `two_deaths_prevent_fence.py`.

**Cost.** The view has the new field `lossAccepted`.
