# ME-63: A dead host with several nodes needs `--accept-data-loss`

Status: fixed

**Found by** an independent membership tester (a model). Release 0.4.0 has it too.

**How it showed.** Three hosts ran two nodes each, and one host died. `node replace --with` was refused for each of its nodes, because the other did not answer. With three hosts, the refusal never ended.

**Cause.** The data loss check asked every related node, although a write's two copies are never on one host.

**Fix.** The check ignores the nodes of the same host, banned ones included, and a release may omit a banned node with the rest of its host.
Such a node stays in the member list until its release, since only that list has its host.

**Tests.** `WithdrawalTest.nodesOfADeadHostAreRemovedInTurnWithoutAcceptingDataLoss` and `dead_host_cannot_be_replaced.py`.

**Cost.** Like the release, the check now trusts the hosts of the present view. That lost the writes that one host acknowledged before the cluster had three: see [ME-66](ME-66.md).
