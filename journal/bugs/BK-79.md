# BK-79: After a retry across a rollback, linked clusters keep different expiry times

Status: open

**Found by** the independent tester of the backup fixes (a model), on real processes. It was not run on 0.4.0.

**How it showed.** A link copied 100 values with a TTL of an hour. All disks of the primary were rolled back, and the client repeated the writes at once. After links in both directions, each value expired 12 s later in the primary than in the standby, in 2 of 2 runs.
No value is hidden before the TTL of its first attempt.

**Cause, by reading.** `Version.COPY_ORDER` prefers the earlier write time only for an imported dot, so the standby keeps the first attempt. In the primary, that attempt returns with a new stamp, and loses to the retry.

**Not tried.** No fix was built. The order is part of the core merge, which replicas of 0.4.0 must share during an upgrade.

**Test.** `retry_after_rollback_differs_in_expiry.py` is expected to fail.
