# BK-70: With `ttl.count_downtime=false`, an import outlives its expiry time by an outage

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The independent operator-tools tester (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** All hosts of the target rebooted across the expiry time of restored values. Reads then showed 300 of 300.

**Cause.** `RestorePeriod` derives wall time from the stamp offset of the last import. An outage changes that offset, and the setting discarded the `Downtime` that records it.

**Fix.** A read gives the period the offset of any later downtime. Clients' values still do not count it.

**Tests.** `BackupTest.restoreAfterOutageExpiresClientValueOnlyIfDowntimeCounts` now also reads before the second restore, and fails there without the fix. The script is `import_outlives_expiry_after_outage.py`.

**Cost.** Fast wall clocks after a reboot hide imports with either setting, until they are corrected. A value of 0.3.0 that [counts as imported](BK-51.md) now counts an outage at once, and not only at the next import.
