# TI-9: Some states refuse requests although two healthy nodes run

Status: open (not reached)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** With one replica down and another rebooted, quorum reads fail. Three nodes with one down and one at a new address refuse writes, as do two empty nodes. One member that is down stops all collection.

**Cause.** Each is the price of a safety rule: a rebooted or moved disk may be an old copy, and an absent member may hold a hint that needs a marker.

**Fix.** None was tried.

**Tests.** `OutageLimitsTest.readsSurviveARebootWhileAReplicaIsDown` and `expiredKeyIsCollectedWhileAnotherMemberIsDown` are the expected failures.
