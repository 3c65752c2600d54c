# TI-9: Some states refuse requests although two healthy nodes run

Status: open (tried)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** With one replica down and another rebooted, quorum reads fail. Three nodes with one down and one at a new address refuse writes, as do two empty nodes. One member that is down stops all collection.

**Cause.** Each is the price of a safety rule: a rebooted or moved disk may be an old copy, and an absent member may hold a hint that needs a marker.

**Tried.** A rebooted copy counted once one replica had answered and shown no rollback. Of 300 seeds of `PARTITIONED_ROLLBACKS`, 48 then missed an acknowledged write or showed a replaced one. The running replica cannot tell a reboot from a rollback that only the absent one saw.

Leaving unreachable children out of the horizon's tree was not enough to make the collection test pass. The [purge](../purge.md) has since fixed that part. It first left [a sibling without its writer](../purge.md#a-purged-marker-that-returns), which `PurgeTest.lateLowerSequenceKeepsItsWriter` showed and which is fixed.

Counting a process at an unrecorded address as a copy kept the writes flowing on 3 nodes. `ClonedDiskTest.cloneIsNotOneOfTheTwoCopiesOfAWrite` then failed.

A node that moves while a member that is no peer is down needs an operator, which it did not in 0.2.0. Requiring answers only from peers restored that, and `ClonedDiskTest.copyDoesNotDisplaceAWriteWhoseSecondNodeIsNoPeer` then failed.
The rule stays, because [ME-27](ME-27.md) can lose a write, while this leaves the node's partitions with two working replicas.
[Bounded holders](../bounded-holders.md) have since narrowed it to related nodes, as they have the removal and the fence. `BoundedHoldersTest` covers both sides.

The [in-sync replica set](../in-sync-replicas.md) has fixed the reads of clusters with 4 or more nodes. The first row below now holds only until an exclusion is complete, and
`InSyncReplicasTest.oldDiskDoesNotCountBeforeTheExclusionIsComplete` shows the safe side.

**Tests.** `OutageLimitsTest.readsOfThreeNodesSurviveARebootWhileAReplicaIsDown`, `writesSurviveAnAddressChangeWhileOnlyOneOtherNodeRuns` and `twoEmptyNodesAcceptWritesWhileAllOthersAreDown` are the expected failures.

An independent tester (a model) moved a node while another was down. On 3 nodes, `node replace --accept-data-loss` timed out and all requests failed, as on 0.2.0. On 5 nodes it worked, and 38% of the keys stayed unreadable.

## After a clean stop

`model/clean_stop.pml` has a token that B leaves with A when it stops. B presents it after a reboot, and counts while C is down. The search holds only with two further rules:

- Whenever B begins to count, A has dropped the token first (`SYNC_KEEPS_TOKEN`).
- A directory with a token does not count by the evidence in `/dev/shm` (`EVIDENCE_BYPASSES_TOKEN`). Otherwise B restarts, writes with C, and returns to the stopped copy, whose token A still accepts.

The second rule costs availability: after a clean stop, a plain restart of B needs A. The token should therefore be issued only while C is down.
It is not built. The model has no voter, clock lease, claim or second running copy, and each of those also treats a reboot as a rollback.

## Why no fix is possible

In each row, the running nodes have the same disks and get the same messages in both histories.

| Should work | Must not work |
|---|---|
| A quorum read: C is down, and B has rebooted. | B and C acknowledged a write that A has not seen, and B was rolled back to just before it. The read would miss it. |
| A write to A and to B at a new address, while the others are down | That process is a clone, and the others run behind a partition with the original. It is discarded without any check, which leaves one copy. |
| B moves by itself while F, which is related, is down. | That process is a copy from just before B and F acknowledged a write behind a partition, and F is destroyed. The move gives up the last copy. |
| Two related hosts die together, and are fenced or removed. | They are cut off together, and have acknowledged a write. `AbsenceFenceTest.nodeWithTheLastCopyOfAWriteIsNotFenced` shows that it survives. |
| A write to two empty nodes, while the others are down | The others have removed both names behind a partition. No member would ever take the write. |
| A key is collected while F is down, and F's hint of an earlier sequence is dropped later. | No later sequence was written, and the hint's second disk was rolled back unseen. The hint is the last copy of an acknowledged write. |
