# VE-8: A `SUPERSEDED` write appeared after one disk was lost

Status: fixed

Since 0.4.0, [refusals report recent reads](../refusals-and-reads.md). That ends the overlapping read, and a coordinator's unknown outcome without a fault. The oracle and the promise check no longer excuse that read.
The same entry has the fixes for a direct attempt that had an effect, and for a paused replica.

## Unknown outcomes on busy hosts

Without faults, an independent tester (a model) still counted 105 unknown outcomes after a refusal in 22,844 writes: 40 from the client and 65 from a coordinator.

**The coordinator** gave up when one replica had refused, one had stored, and the third was cooled. An owner that durably holds the higher sequence and the write's marker now counts as a copy,
and the write gets `HINTED`. The loss of either disk leaves the write or its successor. A fallback can hold the second copy, as for any write.
The merge of a marker now carries the value: on an owner that has just lost the higher sequence, a marker alone would remove the only copy.

**The client** had three causes. Its final attempt needed an untried node, and now goes to the one that refused. A build that preferred an untried node waited for a frozen one. It made none if the last reply was another error, or a direct refusal.
And after a hedge, no refusal with a TTL counted, even once both attempts had been answered.

`java_superseded_write_was_read.py --direct --no-fault` ran with three nodes and both clients on two shared cores, at load averages of 67 to 136. Each earlier run made about 24,000 writes, and none read a `SUPERSEDED` one.

| Build | Unknown after a refusal | No refusal, and no two copies by the deadline |
|---|---|---|
| Before | 106 | 19 |
| First version of the fix | 14, 0, 16 | 22, 16, 13 |
| ae753de8, on less busy cores, with 29,304 writes | 0 | 0 |

The 16 were traced. Neither other replica had replied by the deadline, which fails any write. No run reproduced the client's causes, so only mocks test them.
A write with a context still has an unknown outcome if the replicas disagree, because its context may take effect.

## Up to 0.3.0

**Found by** the independent design review, and shown on real processes by the independent history tester (both models).

**Cause.** One replica's refusal was final, although it could rest on an unacknowledged write and another node had stored the refused one.
A direct write needed two refusals, but from any two nodes.

**Fix.** `SupersededRule` serves the coordinator and `DirectQuorum`. The answer is `SUPERSEDED` only if no copy can exist, or if the write has no context and a quorum of caught-up
replicas in one epoch holds a higher sequence. Otherwise it is `UNAVAILABLE`. A refusal because a context has seen this very write counts for no quorum, since a reader got its value.
A direct refusal now carries the replica's vote in its message.

A refusal also counts for no quorum if a copy would leave a marker that outlasts the higher sequence. Such a write has an effect, so it gets `UNAVAILABLE`.

**What remains.** A read that overlaps both the write and its writer's higher sequence can show the copy before the answer.

**Tried.** A build that allowed no copy at all would end that, but breaks the promise that a healthy cluster answers `SUPERSEDED`. Four clients sent a lower sequence through a second node right after each `OK`, on a busy host.
With that build 5 of 7,995 got `UNAVAILABLE`, and with the present rule none of 18,768. An exact answer needs the storing replica to record its reads, and another round trip; that was not built.

**Tests.** `RefusedWriteTest.writeThatOutlastsTheOnlyRefusingDiskIsNotSuperseded` and `writeThatWasReadAndReplacedInFlightIsNotSuperseded` failed without the fix.
So did `copyThatOutlastsTheHigherSequenceIsNotReportedAsSuperseded`.
`valueThatAnOverlappingReadReturnedIsNotSuperseded` is expected to fail. The independent tester of the fix (a model) saw that read on real processes.
The oracle accepts it only if a replacing write had no `OK` when the read began, as it did for 0.2.0.
[VE-23](VE-23.md) has the same mistake in other places. `superseded_write_appears_after_disk_loss.py` passes.

**Cost.** A late write on which the reachable replicas disagree gets `UNAVAILABLE`.

**A bug of the fix.** Such a write first waited for a cooled replica until its deadline. The independent tester of the fix (a model) showed that one stalled disk and 1% of reordered reports then cut a
pipelining gateway from 3,949 to 388 writes/s. It now waits only for usable nodes. `RefusedWriteTest.disputedWriteDoesNotWaitForAStalledReplica` failed before that, and the script is `reordered_reports_stall_pipeline.py`.

The independent tester of the client fixes (a model) showed the overlapping read on real processes: 2, 28 and 9 Java writes in 40 s with paused nodes (15 on 0.2.0), and 5 and 1 on a busy host without faults.
None was read after its answer. `java_superseded_write_was_read.py` passed once on a quieter host, so it is in no case list.

**An unknown outcome without a fault.** The independent client tester (a model) raced a write without a TTL against a higher sequence with one. 259 of 800 got `UNAVAILABLE`, and such a load kept `WRITES_FAILING` raised.
One replica had stored the write, so the key keeps its permanent marker. That replica cannot tell this from a write that got `OK` first, whose marker must stay.
A build that counted these refusals answered `SUPERSEDED`, as 0.2.0 does, but the marker remained, and it refuses a restarted sequence for ever ([VE-5](VE-5.md)). The true answer was kept.
Avoiding both needs a round trip before any node stores a plain write. `RefusedWriteTest.writeThatRacesAHigherSequenceWithATtlIsSupersededWithoutEffect` is expected to fail, and failed on that build too.

**A refusal that counted as a stored restart.** Seed 6008532 of 56bd8c21 got `UNAVAILABLE` for too few copies, although every node had refused the write.
An owner that counted as a copy for holding the higher sequence also cancelled another owner's refusal of the restart. Only an owner that stored the write now does. That seed passes with the change, which has no directed test.
