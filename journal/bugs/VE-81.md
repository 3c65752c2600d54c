# VE-81: A rollback that was detected late revived a deleted value

Status: fixed

**In 0.5.0.** No holder is asked whether a delete was acknowledged: `EndedSequenceTest.hintedDelete…ThatNoPeerCanDetect` passes. See [the merge rule](../merge-rule.md).

**Found by** the independent tester (a model) of the fix of [VE-77](VE-77.md). It came with the rule of [VE-63](VE-63.md); 0.4.0 passes.

**How it showed.** Two cut-off fallbacks acknowledged sequence 4 and its delete. One rebooted on a snapshot, and rejoined first. Sequence 6 with a TTL ended, and a retry of sequence 4 got `OK`. 100 of 100 keys kept it.

**Cause.** Only the other fallback knew the lost log position. The rolled-back node reported an intact disk without hints, and the replicas kept that delivery record after the loss was known.
`HolderCheck` then took the delete for a write that was never acknowledged.

**Fix.** Invariant: a holder's answer or record is no evidence if that holder lacked a position that it had reported to the source or to another holder.
Until all its peers have answered, a holder lists its process starts since its last known rollback. `HolderCheck` also asks the source, and compares those starts with the positions that each node has heard.

| Option (reasoned) | Why not |
|---|---|
| Cut the records at the start of the loss | The holder may be down, or may not have met the source yet. Records from before the rollback are still true. |
| Accept no evidence until all peers have answered the holder | The node with the marker is cut off, so each restart of a holder would lose restarted sequences. |

## What remains

A node reports its position every second, and its peers save it every 5 s. A rollback to a later position than any that a holder remembers leaves no trace.
All nodes then have the same states as after a reboot of a holder that never got the delete. In that history the lower sequence is a restart that got `OK`. The extra value is the smaller error.

By reading, a rollback is also missed if the new process has a lower incarnation than the lost one, which takes a slow wall clock.

**Tests.** The three cases of `EndedSequenceTest.hintedDeleteRemovesTheRetryAfterARollbackThatOnlyItsOtherHolderCanDetect` failed without the fix. `…ThatNoPeerCanDetect` is expected to fail.
The script is `late_detected_rollback_revives_deleted_value.py`.

**Cost.** One more request for each batch with such a conflict. The batch fails, and is repeated, if the source does not answer ([VE-85](VE-85.md)).
While a holder has not heard from all its peers, its reports and records list up to 64 starts.
