# VE-9: A restarted sequence made a key's quorum reads fail while any member was down

Status: partly fixed

**Found by** the promise check, with no fault. The independent history tester (a model) showed it with one node down: 6 and 8 of 200 keys.

**Cause.** A replica refuses a lower sequence until its watermark has passed the old marker. If another node stores it, quorum reads fail until then, and no watermark advances while a member is down.
Two paths stored it although the replicas were available: the spare copy, and an acknowledgement after a lookup of over 25 ms.

**Fix.** [VE-5](VE-5.md) closes the first. The second is deleted, with `storage.lookup_timeout_ms`: no write is answered before `WriteRule` has decided it.

The first version left a write behind a failing commit unanswered, because only the deleted timer had noticed it. `DiskErrorTest.servesReadsAfterWriteFailedBehindFailingCommit` timed out
in one of two runs. A failed commit now starts the waiting lookups, and that test passed 60 of 60 repetitions.

**What remains.** Fallbacks store such a write while the replicas do not answer, and a replay merges one that was logged but never decided. The read must then still fail: a successor
with an older horizon could remove the value after it was shown. Only permanent markers would avoid that, and history keys would never leave the disk. A higher `EPOCH` ends the failure.

**Tests.** `WritePathTest.answersNoWriteBeforeItsLookup` failed without the fix. `OldWriteTest.hintedRestartIsReadableWhileAMemberIsDown` is expected to fail.
`restarted_sequence_fails_reads_while_member_is_down.py` passes. The promise check no longer repeats a failed final quorum read. The simulation repeats one only
if the lower or the higher sequence may be stored without an `OK`.

**Cost.** A write to an uncached key waits for its index read. `BackgroundWorkIT.restartThatRebuilds64TreesPerNodeKeepsWritesFlowing` ran once with each setting, at the same time,
on a busy host with JDK 17. The run with the old path failed the limit of 50 ms, and the other passed. One pair shows no cost, and no gain either.

| `storage.lookup_timeout_ms` | Write p99 in the four rebuild phases, ms |
|---|---|
| 25 | 17.9, 94.2, 25.2, 21.3 |
| 60,000 | 27.3, 32.4, 26.6, 20.4 |
