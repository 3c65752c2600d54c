# VE-9: A restarted sequence made a key's quorum reads fail while any member was down

Status: fixed

Since 0.4.0, quorum reads [hide such a restart](../refusals-and-reads.md) until nothing can replace it. That supersedes "Cost" and the first rejected option below.
`OldWriteTest.quorumReadReturnsNoRestartThatTheHigherSequenceCanStillReplace` was the expected failure.

**Found by** the promise check, with no fault. The independent history tester (a model) showed it with one node down: 6 and 8 of 200 keys.

**Cause.** A replica refuses a lower sequence until its watermark has passed the old marker. If another node stores it, quorum reads fail until then, and no watermark advances while a member is down.
Two paths stored it although the replicas were available: the spare copy, and an acknowledgement after a lookup of over 25 ms.

**The first fixes.** [VE-5](VE-5.md) closes the first. The second is deleted, with `storage.lookup_timeout_ms`: no write is answered before `WriteRule` has decided it.

The first version left a write behind a failing commit unanswered, because only the deleted timer had noticed it. `DiskErrorTest.servesReadsAfterWriteFailedBehindFailingCommit` timed out
in one of two runs. A failed commit now starts the waiting lookups, and that test passed 60 of 60 repetitions.

The promise check's records showed a third path. A transfer target or an erased replica lacked the marker, and stored the write that both others refused. Such an owner now asks them first (`RestartCheck`).
Reads also failed when only the third replica's watermark had passed the marker. They now use each copy's complete time, which no replica's watermark exceeds.

**What they left.** Fallbacks store such a write while the replicas do not answer. So do a stalled replica that missed the marker, an owner whose question has no answer within 50 ms, and a replay of an undecided write.
The promise check with faults therefore still exited with 1. Its other checks passed in each of these runs, at load averages of 50 to 110.

| Build | Failed reads (keys) for seeds 1, 2 and 3 |
|---|---|
| Without the last two changes | 16 (2), not run, 30 (9) |
| With them | 9 (3), 24 (5), 16 (2) |
| With them, while another test filled the host's disk | 41 (5), 273 (38), not run |

**Fix.** No check can close those paths, because any two nodes may store a write. The read's failure covered for a second bug: a replica that held such a value counted its successors towards `OK`.
An older attempt on a fallback could then still replace them, with or without the read's check.

Invariant: a restarted sequence gets `OK` only when no write that the higher sequence covers can still arrive. A replica's copy counts for a quorum only once its complete time has passed the old marker. Until then the answer is `HINTED`.
Reads then need no check, and it is deleted. A replica that never received the higher sequence still counts, which makes a quorum only if that sequence got no `OK`.

The promise check with faults passed unchanged with seeds 1 (with a backup), 2, 3 and 4, at load averages of about 100. Seed 2 had 11 failed reads on 12e41727 just before.

**Tried.** An earlier build without the read's check passed 1,000 seeds of `RESTARTED_WRITERS`, but not a directed scenario. Quorum reads showed sequences 1 and 2. A hint of sequence 3 with an older horizon then left the key empty.
With the check, those values end in the same way, as superseded writes that no quorum read has shown.

| Rejected by reasoning | Reason |
|---|---|
| Hide the value until the watermark passes | An erased or rolled-back replica has a lower watermark, so a read could hide a write that got `OK`. |
| Fail reads only until the horizon floor passes | That period is shorter, but also lasts while a member is down. |
| Store a covered successor again under a derived dot | A replica that lacks the restart has already made it a marker, which spreads. |
| Compare bounds with stamps instead of horizons | The delete of two nodes whose stamp clock lags would not replace an earlier write. |
| Let the restart drop the marker | That is a writer floor ([VE-10](VE-10.md)), and revives copies that got `SUPERSEDED`. |
| Permanent markers | History keys would never leave the disk. |

**Tests.** `WritePathTest.answersNoWriteBeforeItsLookup`, `OldWriteTest.erasedReplicaStoresNoRestartThatTheOthersRefuse` and `restartThatOneWatermarkAdmittedIsReadableWithoutThatReplica` failed without their fixes. So did `hintedRestartIsReadableWhileAMemberIsDown`,
`restartGetsNoOkWhileAnEarlierAttemptCanStillReplaceIt` and `directWriteContinuesAnUncheckedRestartWithoutOk`. Neither the promise check nor the simulation repeats a failed final quorum read.
`restarted_sequence_fails_reads_while_member_is_down.py` passes. `hinted_restart_fails_reads_and_writes.py` failed 41 of 200 reads on 12e41727, and none with the fix.
With the oracle's rules unchanged, 2,000 seeds passed that combined restarted writers with partitions, pauses, rollbacks and outages of all replicas.

**Cost.** The successors of an unchecked restart get `HINTED` instead of `OK` until the old period ends, and so for as long as a member is down. Quorum reads now show those values, where 0.2.0 failed.
If a node that is cut off stores a successor with an older horizon, it replaces them and is itself replaced by the old sequence. The key is then empty until the next write, as in 0.2.0, but a read may have shown them.
`OldWriteTest.hintedRestartThatAQuorumReadReturnedStays` is the expected failure for that.
During a rolling upgrade, nodes of 0.2.0 still count such a copy and fail such a read.

An owner that is being filled makes two lookups on its peers for each write with a writer, through a new request of peer protocol 5. That load was not measured.
A write to an uncached key waits for its index read. `BackgroundWorkIT.restartThatRebuilds64TreesPerNodeKeepsWritesFlowing` ran once with each setting, at the same time,
on a busy host with JDK 17. The run with the old path failed the limit of 50 ms, and the other passed. One pair shows no cost, and no gain either.

| `storage.lookup_timeout_ms` | Write p99 in the four rebuild phases, ms |
|---|---|
| 25 | 17.9, 94.2, 25.2, 21.3 |
| 60,000 | 27.3, 32.4, 26.6, 20.4 |
