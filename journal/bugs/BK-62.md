# BK-62: After a restore, a range read with a small limit returns many empty pages

Status: fixed

**Found by.** An independent backup tester (a model). It is a regression from [BK-51](BK-51.md).

**How it showed.** One tag had 6,000 restored keys that had since expired, followed by live keys. `KV.RANGE` returned 3 empty pages with `LIMIT 120`, 37 with `LIMIT 10` and over 50 with `LIMIT 1`. Release 0.4.0 returned at most one. No answer was wrong.

**Cause.** `ReadTime.CODEC` omits the `RestorePeriod`, so replicas count expired imports against `PageLimit.liveKeyCount`.

**Fix.** `PageLimit.CODEC` carries the coordinator's restore period, behind the gate of protocol 7. A replica's own period can differ, and it must not omit a value that the coordinator finds live.
Before that gate, the downtime that a restore records has the same effect.

**Tests.** `BackupTest.rangeReadSkipsExpiredImportsInOnePage` failed before. `range_read_stalls_on_expired_imports.py` passes.

**Cost.** 24 bytes for each range request in a cluster that has had a restore.
