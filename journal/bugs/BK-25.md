# BK-25: A floor does not pass through a third cluster

Status: fixed

**Found by.** The independent tester of the backup fixes (a model).

**How it showed.** B wrote a value, C restored and replaced it through three nodes, A restored C's backup, and B restored A's. B kept the value, on 8 keys of one random run. The independent operator tester (a model) also saw it after two rebuilds from backups.

**Cause.** A only recorded C's floor, and a restore applied only the floors of the backup's own cluster.

**Fix.** `KeyProvenance` has one rule, which a restore applies to the backup and to the current state alike. A state that lacks a version has replaced it if one of these holds:

- It has the version's marker or range.
- It has or records a floor of a cluster that held the version, above the time that the version had there.
- It has or records any other floor, and an import entry lists the version, or comes from a later backup of a cluster that held it.

**Tests.** `RestoredStateTest.floorPassesThroughAThirdCluster` failed before. `RestoreModelTest.threeClustersRestoreTheBackupsOfAll` is new; [BK-14](BK-14.md) has what else it found. The testers' random runs were not repeated.

**Cost.** None known. A restored value without a writer now has one import marker instead of two. Deriving an ordinary key's delta took 4.0 to 5.4 µs against 5.8 to 6.5 µs before, in three alternating runs on a busy host, before the later repairs.
