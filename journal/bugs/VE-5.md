# VE-5: Refused writes entered through a fallback's spare copy

Status: fixed

**Found by** the independent history, versions and guards testers (models). With one replica down, writes that got `SIBLINGS` grew a key by 64 values in each outage until its
replicas crashed. A write that got `SUPERSEDED` left a permanent marker that refused later writes.

**Cause.** The spare copy was sent together with the replicas' copies. A fallback lacks the key's state, so it stored the write, and handoff merges without checks.

**Fix.** A spare copy is sent only after a replica has stored the write. The same mistake was in three senders: `WriteOperation`, the primary of a direct write, and the Java client.
A hedge to a fallback had the same effect whenever two refusals took over 8 ms. While two usable replicas have both not answered, it now waits as long as it does with three.

Retracting the hint was rejected: it has already replaced other hints, and two fallbacks may have acknowledged it.

**Limits.** A write still goes to fallbacks if the replicas are silent for 100 ms, since it must then be stored somewhere. If they refuse it afterwards, it can appear after `SIBLINGS`, as
documented. So can a copy on a replica that is behind. The Java client of 0.2.0 still sends its own spare copy at once.

**Tests.** `RefusedWriteTest.siblingThatBothRunningReplicasRefuseDoesNotAppear`, `supersededWriteDoesNotSupersedeLaterWrites` and `DirectRequestTest.supersededWriteReachesNoFallback`
failed without the fix. `hintedSiblingArrivesAlthoughThePausedReplicasRefuseIt` guards the other direction.
`refused_siblings_cause_crash_loop.py`, `refused_siblings_appear_with_one_node_down.py` and `refused_write_supersedes_later_writes.py` pass.
The first script's `--direct` case contains no refusal. It still failed after this fix, and passes with that of [ST-8](ST-8.md).

**Cost.** The third copy is durable one sync later. With one replica out and a second one slow, `HINTED` takes two syncs in a row.
If both remaining replicas pause, it takes 100 to 200 ms instead of about 10.

**With a second replica cooled down,** a fallback still got a regular copy at once, as the independent tester of the fix (a model) showed. A write now waits up to 200 ms for its only usable replica before it goes to a fallback, which adds
that replica's latency. `ContextTest.writeThatTheOnlyUsableReplicaRefusesReachesNoFallback` failed before that, and `refused_writes_enter_with_slow_replica.py` passes.

**Overloaded replicas count as silent.** The independent history tester (a model) pipelined 1,000 writes to a full key with 1,100 markers just after a restart, and it grew from 64 to 128 siblings in 3 of 3 runs.
That repeated in 1 of 3 runs with logging. No replica had answered after 300 ms, so the hedge went to a fallback. This is the limit above: the coordinator cannot tell them from paused replicas, and `SIBLINGS` says that the write may appear.
