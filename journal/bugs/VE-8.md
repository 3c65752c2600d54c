# VE-8: A `SUPERSEDED` write appeared after one disk was lost

Status: partly fixed

**Found by** the independent design review, and shown on real processes by the independent history tester (both models).

**Cause.** One replica's refusal was final, although it could rest on an unacknowledged write and another node had stored the refused one.
A direct write needed two refusals, but from any two nodes.

**Fix.** `SupersededRule` serves the coordinator and `DirectQuorum`. The answer is `SUPERSEDED` only if no copy can exist, or if the write has no context and a quorum of caught-up
replicas in one epoch holds a higher sequence. Otherwise it is `UNAVAILABLE`. A refusal because a context has seen this very write counts for no quorum, since a reader got its value.
A direct refusal now carries the replica's vote in its message.

Allowing no copy at all was rejected (reasoned): late reports would get `UNAVAILABLE` whenever the third replica is behind, also on a healthy cluster.
That leaves two effects of such a copy. A read that overlaps both the write and its writer's higher sequence can show it before the answer.
The key also remembers its sequence, which outlasts a delete that replaced it.

**Tests.** `RefusedWriteTest.writeThatOutlastsTheOnlyRefusingDiskIsNotSuperseded` and `writeThatWasReadAndReplacedInFlightIsNotSuperseded` failed without the fix.
`supersededCopyOnLaggingReplicaDoesNotSupersedeLaterWrites` is expected to fail: an old disk can hold that copy for ever, so its marker must stay.
`valueThatAnOverlappingReadReturnedIsNotSuperseded` is expected to fail too. The independent tester of the fix (a model) saw that read on real processes, and the oracle accepts it, which it did not always do before.
The oracle no longer excuses a refusal that rests on an unacknowledged write. `superseded_write_appears_after_disk_loss.py` passes.

**Cost.** A late write on which the reachable replicas disagree gets `UNAVAILABLE`.

**A bug of the fix.** Such a write first waited for a cooled replica until its deadline. The independent tester of the fix (a model) showed that one stalled disk and 1% of reordered reports then cut a
pipelining gateway from 3,949 to 388 writes/s. It now waits only for usable nodes. `RefusedWriteTest.disputedWriteDoesNotWaitForAStalledReplica` failed before that, and the script is `reordered_reports_stall_pipeline.py`.
