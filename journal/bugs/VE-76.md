# VE-76: Reads omitted or removed a restart that repair would have kept

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** an independent tester (a model). 0.4.0 loses such a restart with or without reads. The value that disappears and returns came with the fix of [VE-63](VE-63.md).

**How it showed.** One replica returned with an unacknowledged sequence 5, after the ended sequence 6 and a restart that got `OK`. For 2.5 s, quorum reads lacked the restart. If the key also had another writer's value, 70 and 100 of 100 keys lost it.

**Cause.** Only repair asks whether a second holder has the marker. Reads assumed that one has, and their read repair then created it.

**Fix.** Invariant: no read merges copies whose result depends on that answer. `CopyMerger.findUndecidedCopy` names the one copy with the marker.

| Read | Then |
|---|---|
| A single key | Asks the third replica instead. If that has the marker too, the higher sequence wins. |
| Ranges, scans, backups and the feed | Fail for that page until repair has decided. |

Running the holder check in every read path was rejected by reasoning: its answer can differ from the one that repair gets a moment later.

**Tests.** `EndedSequenceTest.readBeforeRepairShowsTheRestartAndRemovesItNowhere` and `bulkReadsBeforeRepairRemoveTheRestartNowhere` failed without the fix.
The property test of `CopyMergerTest` now requires a refusal exactly where the two answers give different states. The script is `reads_miss_restart_until_holder_check.py`.
`backupBeforeRepairIsRefusedUntilTheRestartIsDecided` and `feedBeforeRepairSkipsNoKeyAndResumesAfterTheDecision` cover pages, parts, the feed, `START` and increments. All five cases fail if no copy counts as undecided.

**Cost.** Those refusals, and that of a single key while the third replica is down. They last until the replicas have pulled the marker. No format changes.
