# BK-71: After a retry in the standby, linked clusters show different timestamps

Status: fixed

**Found by.** The independent operator-tools tester (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** A writer repeated a value without a TTL in the standby before the link had copied it. After both links had caught up, 100 of 100 keys differed in `timestamp_ms` and in the order of their siblings.

**Cause.** Of two copies with one expiry time, reads showed the one with the later stamp. An import is stamped again, so each cluster showed the other's attempt.

**Fix.** Reads prefer the earlier write time, which is equal in all clusters.

**Tests.** `RestartedWriterTest.bothClustersShowTheFirstAttemptAfterARetryInTheStandby` fails without the fix, for the value without a TTL. The script is `retry_in_standby_reorders_siblings.py`.

**Cost.** None. Nothing stored changes.
