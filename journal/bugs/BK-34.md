# BK-34: A writer that restarted in a standby is refused after the failback

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The independent tester of [origins](../origins.md) (a model), in one run on real processes.

**How it showed.** Sequence 100 expired, and the writer wrote 1, 2 and 3 in the standby. After the failback, the primary returned 3, and answered 4 with `SUPERSEDED`.

**Cause.** The primary's stamp clock stands still during its outage, so it keeps the marker of 100 for up to the TTL and the grace period after its start.
Sequence 4 has the same origin as that marker, whose merge would replace it. No value is lost.

**Fix.** A replica that holds the restart stores the write in a [branch](../origins.md#branches) that the marker does not cover.

**Cost.** Once a writer has restarted, a delayed request of its old sequence counts as part of the new one, as it does in the standby.

**Test.** `RestoreRuleTest.writerThatRestartedInTheStandbyContinuesAfterTheFailback` failed before. `RestartedWriterTest` adds contexts, hints, a second failback and mutual restores.
