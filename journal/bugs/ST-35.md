# ST-35: A wrong wall clock keeps history on disk

Status: fixed

**Found by** the independent tester of versions and time (a model).

**How it showed.** A node whose clock was 5 s wrong freed no history, and two such nodes filled their disks and blocked writes. History that was written under a clock a year fast stayed after the correction.

**Cause.** `ExpiryClock` did not advance its wall time on a node whose clock was overruled. Index rows are collected by the watermark regardless, but `RunCollector` waited for wall time to free a run's values first.

**Fix.** A skewed node uses its peers' median time; the measured age is what makes freeing safe. A run is collected by the rule for rows: the watermark has passed it, and its values' measured age has reached their TTL.
Repair took the metadata of flushed keys from the cache if wall time had not reached their expiry. It now also requires that no collected run can have held them.

**Tests.** `ClockSkewTest.replicaWithWrongClockFreesExpiredValueByItsPeersTime` and `SortedRunsTest.watermarkAndMeasuredAgeFreeRunsThatWallTimeHasNotReached` failed without the fix.
The scripts are `node_with_skewed_clock_never_frees_history.py` and `history_written_under_fast_clock_is_never_freed.py`.

**Cost.** None is known.
