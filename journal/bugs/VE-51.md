# VE-51: Ranges, scans, backups and direct reads omitted writes that got `OK`

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** the independent history and versions testers (both models), on 0.4.0.

**How it showed.** A [late marker](../restarted-sequences.md) had reached one replica. `KV.GET` showed the restarted sequence, but `KV.RANGE` and `KV.SCAN` omitted it in 20 of 20 keys. A delete with such a page's context destroyed it.

**Cause.** Only point reads and the feed applied `LateMarkers`. Pages were joined as they were, the summary of a direct read let the higher sequence confirm itself, and a context passed no guard.

**Fix.** `CopyMerger` is the only merge of a quorum. A direct reply with values includes no lower sequence once its marker is below the node's horizon floor, so released clients ask a coordinator.
A replica fails a write whose context has a late marker for one of its values. The write then arrives by handoff, which preserves that value.

**Tests.** `CopyMergerTest.pointReadsPagesAndRepairAgreeOnAnyTwoCopies`, and `LateMarkerTest.everyReadPathKeepsTheRestartWhileOneReplicaHasTheOrphan` and `contextThatHasSeenOnlyTheOrphanKeepsTheRestart`.
The simulator had excused every earlier miss of a preserved value, and never delayed the repair of only some replicas. Without the fix, seed 800001288 of `RESTORED_WRITES` failed.

**Cost.** A direct read needs a coordinator if its secondary lacks a write that is older than the horizon floor. On three nodes, such a context gets `UNAVAILABLE` until repair has delivered the marker.
