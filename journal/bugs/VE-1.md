# VE-1: A skipped sequence check let a superseded context remove a key's only value

Status: fixed

**Found by** the simulation (seeds 7058683 and 7074848 of 0.2.0), where it looked rare. The independent history tester (a model) showed it on real processes:
just after a network cut of 5 s, about a third of the late writes with `WRITER` and `CONTEXT` emptied their key.

**Cause.** The check failed open. It skipped peers that were still marked unreachable, ignored replies of another epoch, never repeated a request, and then started the write.
A node without the higher sequence stored it, so its context applied and its value never showed.

**Fix.** No node gets such a write before a quorum of caught-up replicas in one epoch has found nothing that replaces it. `SequenceCheck` asks every owner, repeats
with a growing delay, and follows a new epoch. After half of the write's time it answers `OVERLOADED`, with nothing stored. The other half is left for
plain writes of the same key, which wait behind it. Asking the unreachable peers alone, as the report suggested, would have left every real partition open.

The hedge delay used to count from the write's arrival, so a slow check gave `HINTED` in one of the new tests. It now counts from the end of the check.

**Tests.** `SequenceCheckTest.checkAsksReplicasThatAreStillMarkedUnreachable` and `writeWithoutQuorumStoresNothingAndLetsLaterPlainWritePass` failed with the old coordinator.
The oracle now rejects every such stored write, not only those whose coordinator had a read quorum. `sequence_check_skipped_although_quorum_answers.py` passes.

**Cost.** A write with both `WRITER` and `CONTEXT` needs two caught-up replicas; any two nodes were enough. Without them, a plain write to the same key through the same
coordinator can wait 750 ms behind it. [VE-2](VE-2.md) has the latency.
