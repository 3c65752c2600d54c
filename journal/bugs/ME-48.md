# ME-48: A restoration fills its target beyond 80%

Status: fixed

**Found by** the independent tester of public reports (a model).

**How it showed.** One hash tag had 450 MB. Its restoration filled a target of 512 MiB to 86%.

**Cause.** The estimate used a node's mean partition size, and was not repeated.

**Fix.** The estimate divides a node's bytes by its partitions' key counts, since the store does not know a partition's bytes. Each poll also aborts the restoring transfers of a target above 80%, and suspends the restoration for one absence timeout.

That first fix let a target pass 80% by all that it received between two polls, and caused [ME-58](ME-58.md). The target now checks its own bytes before each request for values.

**Tests.** `AbsenceTest.targetStopsAtTheSpaceLimitWithoutTheLeader`, `AbsenceTest.restorationCountsOneLargePartitionInFull` and `restorationStopsWhenItsTargetPassesTheSpaceLimit`, and `restoration_overfills_target.py`.

**Cost.** While a member is absent, each poll carries the key counts. A target can pass 80% by the requests in flight, at most 8 MiB per source.
