# VE-77: An unacknowledged write removed a restart that got `OK` while a fallback was down

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** an independent tester (a model). 0.4.0 loses these values too. The first fix of [VE-63](VE-63.md) kept them, but revived deleted values.

**How it showed.** One fallback alone stored sequence 5. Sequence 6 with a TTL ended, and sequence 1 got `OK`. The fallback returned while the other one was down, and 100 of 100 keys lost sequence 1.

**Cause.** The fallback that is down may hold the second copy of sequence 5, so `HolderCheck` let it win. But that fallback had delivered all its hints long after sequence 5 was stamped.
The check also erred the other way: it took the answer of an empty disk for proof ([VE-63](VE-63.md)).

**Fix.** Invariant: a marker counts as never acknowledged only with evidence about every other holder at the marker's stamp. There are two kinds.

| Evidence | Kept by |
|---|---|
| The holder answers without the marker, and has lost no data since that stamp. | `IntactPeriod`, on the holder |
| Its writes of that time had reached a quorum, or a replica had synced from it. | `DeliveryRecords`, on each replica. A check uses those of all that answer. |

Each replica asks the holders of its partitions in every watermark round. A record is per partition and needs only a quorum, because the node with the marker is cut off and stalls the delivery of other hints.
A banned former holder needs evidence too, and has it for the stamps after its ban. While a member runs an earlier release, each unbanned holder must answer, and no loss is known.

| Option (reasoned) | Why not |
|---|---|
| Ignore a fallback that does not answer | A retry then revives a value whose delete got `HINTED` (`EndedSequenceTest.hintedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown`). |
| Defer the key until the fallback answers | Its hint stays undelivered, so backups fail and the feed stops while one node is down. |
| Use each member's delivery time of the watermark | It is a horizon, and waits for all owners, so one cut-off node stalls it. |
| Count every reboot as a loss | That covers an undetected rollback, but each reboot of an isolated holder would lose restarts. |

## An added node

The independent tester of this fix (a model) added a node while the node with the marker was cut off, and stopped the added node. 100 of 100 keys lost sequence 1.
A node that started empty vouched for no earlier stamp until all its peers had answered, and the cut-off one could not.

An empty start is now checked like any other, against the positions that the source and the holders have heard ([VE-81](VE-81.md)). An added node has no earlier position.
`restartSurvivesAnUnacknowledgedHintWhileAnAddedHolderIsDown` failed without that. The script is `added_node_loses_ok_restart.py`.
By reading, an added node that fails before its first delivery record still lets the marker win, as the known issues state for any holder.

## What remains

A retry changes nothing on a node that has the first attempt. Node S stores a delete alone, and holder H then reports its hints delivered. Both are cut off, and H fails.

| History | Before H fails | A later, lower sequence is |
|---|---|---|
| 1 | Nothing | A restart that got `OK`, and must stay |
| 2 | S and H acknowledge a retry of the delete | A retry of the deleted value, and should be removed |

All running nodes have the same states in both. Evidence up to the stamp of the lower sequence would decide for removal, and lose the restart whenever H failed before it. The extra value is the smaller error.

**Tests.** Without the fix, these failed in `EndedSequenceTest`: the two `DOWN` cases of `restartSurvivesAnUnacknowledgedHintAfterAFault…`, `…WhileAHolderWithOtherHintsIsDown` and `restartThatAReadHasShownSurvivesWhileAnotherHolderIsDown`.
The four other cases of the first check that a known loss removes no restart. `retriedDeleteRemovesTheRetry…` is history 2, and is expected to fail. The script is `down_fallback_loses_ok_restart.py`.

**Cost.** Two new messages of peer protocol 7, and two new blobs. Each node sends one request to each holder of its partitions per watermark round, which is 10 s by default, and saves the result.
A record trails by up to four rounds. A holder that loses data within that time of the marker's stamp lets the marker win, as in 0.4.0.
