# BK-79: After a retry across a rollback, linked clusters keep different expiry times

Status: fixed

**Found by** the independent tester of the backup fixes (a model), on real processes. It was not run on 0.4.0.

**How it showed.** A link copied 100 values with a TTL of an hour. All disks of the primary were rolled back, and the client repeated the writes at once. After links in both directions, each value expired 12 s later in the primary than in the standby, in 2 of 2 runs.
No value is hidden before the TTL of its first attempt.

**Cause.** `Version.COPY_ORDER` prefers the earlier write time only for an imported dot, so the standby kept the first attempt. In the primary, that attempt returns with a new stamp, and loses to the retry.
A retry with a stamp above the copy's already counted as a new write in both clusters. The rollback repeats the stamps below it.

**Fix.** Invariant: a retry that was written after the copy of an earlier attempt keeps its expiry time, since its source had lost that attempt. `CoverExtensions` applies that on import, and only to postpone an expiry.

| The cluster holds | The import has | Rule |
|---|---|---|
| The first attempt | The retry | The retry moves past the held marker, like a [restart after a rollback](BK-57.md). |
| The retry | The first attempt | The import takes the retry's times. |

| Option (reasoned) | Why not |
|---|---|
| The earlier write time wins everywhere, or the first attempt gets its own origin in the primary | A retry under a slow wall clock has the same times, and would hide the primary's value early. Replicas of 0.4.0 have another order too. |
| Order imported copies by their horizon | A merge takes the least horizon of all TTLs, so that order is not associative. |

**Tests.** In `RestartedWriterTest`, all four cases of `linkedClustersKeepTheExpiryTimeOfARetryAfterRollback` failed without the first rule, and one of `earlierBackupShortensNoRetryAfterRollbackInTheStandby` without the second.
One case of `successorReplacesARetryAfterRollbackInTheStandby` failed before too: the standby kept the first attempt beside the next sequence. `retry_after_rollback_differs_in_expiry.py` passes.

**Cost.** By reading, a standby keeps a retry's later expiry time if it copied the retry before the first attempt arrived ([BK-42](BK-42.md)), and wall clocks were fast at the retry. No format changes.
