# BK-8: Restored values are served after their expiry, and fast clocks end live ones

Status: fixed

The independent operator tester (a model) found it on real processes. Expired values were read for 1.5 s after a restore, and for 90 s after a restart that followed it.

**Cause.** Only the coordinator's memory recorded the import, which tells reads to use a restored value's absolute expiry time. A restore also cut the bound of a value that wall time called expired.

**Fix.** A replica saves the record before it stores a page. Every frame carries it until the horizon has passed the import. Invariant: no node has a restored version before that record.
A restore never lowers a bound, so fast wall clocks only hide a value.

With `ttl.count_downtime=false`, reads ignored that record, because it also covers outages. A second record has only the stamps that restores have used, and those values keep their absolute expiry time. So did a value that a client wrote between two restores ([BK-52](BK-52.md)). A cluster that was formed under
fast clocks cannot tell them from an old backup; the restore must be repeated after their correction.

**Tests.** `BackupTest.noNodeShowsValueThatExpiredBeforeItsRestore` and `restoreUnderFastClocksEndsNoValue`. They and `restoredValueExpiresWithoutCountedDowntime` failed without the fix. Both scripts passed (one run each).

**Cost.** One write of a small file for each page and replica. Frames carry the stamp state during a restore and until the horizon passes it, which a member that is down prevents.
