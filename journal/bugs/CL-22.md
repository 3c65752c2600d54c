# CL-22: A password rotation during a fault failed writes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With 2 of 5 nodes down, a change of the client's password file failed about 120 writes to partitions that had a quorum.

**Cause.** `AUTH` waited for all earlier commands, including range reads without a quorum, and the input behind it was shed after 500 ms.

**Fix.** On an unordered connection, `AUTH` runs at once. A command's permission is checked at its dispatch, so the earlier ones are not affected.

**Tests.** `SheddingTest.unorderedAuthenticationWaitsForNoEarlierCommand` failed before the fix. `password_rotation_fails_writes.py` passes. The fix of CL-12 also shortens those range reads.

**Cost.** After `KV.UNORDERED`, the reply to `AUTH` no longer means that all earlier commands have ended.
