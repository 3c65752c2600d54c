# BK-52: A link makes downtime count for the target's own values

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The independent operator-tools tester (a model), on real processes.

**How it showed.** With `ttl.count_downtime=false`, a link's first change after an outage hid 300 of 300 values that the target's clients had written. No clock was wrong.

**Cause.** `RestorePeriod` spans the first restore to the latest, and applied to every version in it. With a link, that is every write.

**Fix.** It applies only to imported versions. [BK-51](BK-51.md) has the design, what remains and the cost.

**Tests.** `BackupTest.restoreAfterOutageExpiresClientValueOnlyIfDowntimeCounts` failed before, and also checks that the import expires. `link_makes_downtime_count.py` passes (one run).
