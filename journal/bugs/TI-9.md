# TI-9: Some states refuse requests although two healthy nodes run

Status: open (tried)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** With one replica down and another rebooted, quorum reads fail. Three nodes with one down and one at a new address refuse writes, as do two empty nodes. One member that is down stops all collection.

**Cause.** Each is the price of a safety rule: a rebooted or moved disk may be an old copy, and an absent member may hold a hint that needs a marker.

**Tried.** A rebooted copy counted once one replica had answered and shown no rollback. Of 300 seeds of `PARTITIONED_ROLLBACKS`, 48 then missed an acknowledged write or showed a replaced one. The running replica cannot tell a reboot from a rollback that only the absent one saw.

Leaving unreachable children out of the horizon's tree was not enough to make the collection test pass. It would also need a rule for the hints of the absent member, like that of [ME-1](ME-1.md). Nothing was tried for the address change, which [ME-4](ME-4.md) restricts, or for two empty nodes.

**Tests.** `OutageLimitsTest.readsSurviveARebootWhileAReplicaIsDown`, `writesSurviveAnAddressChangeWhileOnlyOneOtherNodeRuns`, `twoEmptyNodesAcceptWritesWhileAllOthersAreDown` and `expiredKeyIsCollectedWhileAnotherMemberIsDown` are the expected failures.

An independent tester (a model) moved a node while another was down. On 3 nodes, `node replace --accept-data-loss` timed out and all requests failed, as on 0.2.0. On 5 nodes it worked, and 38% of the keys stayed unreadable.
