# BK-89: A restore into an upgraded cluster shows expired values

Status: fixed

**Found by** [the independent tester of the merge rule](../testers-merge-rule.md) (a model), on real processes. No release has it.

**How it showed.** A cluster had an outage of 25 hours under 0.4.1, and was upgraded. It restored another cluster's backup, whose values with a TTL of 2 hours had expired 45 minutes before. Reads showed them in 74 of 600 keys.
The same kind of restore under 0.4.1 showed none, and neither did a new cluster of 0.5.0. All wall clocks were right.

**Cause.** The stamp clock of an upgraded cluster lacks its earlier outages. A restore raises it only to the stamp at which the backup started, and a read hides a value only once both clocks have passed its expiry.

**Fix.** An import lowers the write stamp of a value by the recorded outages that the clock still lacks (`LegacyImports.lowerWriteStamp`). That hides nothing before wall time has passed the expiry too.
A cluster without such a record changes no stamp, whatever its wall clocks show. Raising the clock to wall time instead would have let fast wall clocks end all periods.

**Cost.** If that cluster's wall clocks are fast at a restore, the restored values can be hidden early until the clocks are corrected, by at most the recorded outages.

**Test.** `BackupTest.outageOfAnEarlierReleaseProlongsNoRestoredValue`, whose control has no recorded outage. With the fix, the run on real processes showed no expired value.
