# BK-25: A floor does not pass through a third cluster

Status: open (not reached)

**Found by.** The independent tester of the backup fixes (a model).

**How it showed.** B wrote a value, C restored and replaced it through three nodes, A restored C's backup, and B restored A's. B kept the value, on 8 keys of one random run.

**Cause.** By reading: A only records C's floor, and a restore applies only the floors of the backup's own cluster.

**Fix.** None was built.

**Tests.** `RestoredStateTest.floorPassesThroughAThirdCluster` is the expected failure. Its direct restore passes.
