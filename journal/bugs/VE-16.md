# VE-16: A node that resumes from a memory snapshot reuses dots and keeps its vote

Status: partly fixed

**Found by** a review of the design (a model). It was never shown on real processes, and the simulator cannot restore memory, so the tests use suspensions.

**Cause.** Only catch-up reacted to a suspension. Generated actors were renewed only after the stamp clock had jumped.

**Fix.** A voter whose confirmed stamp clock jumps by over 2 s leaves the metadata log and recovers from the other voters, as after a reboot. A step of the wall clock also renews the generated actors, and enters their ids.

**Rejected by reasoning.** A new actor for each write would bring every key without a writer to the metadata limit at a few writes a second. Reading all three replicas would end reads with one down. An exit on each suspension gives no more than the recovery.

**Remainder.** Until a peer's clock shows the gap, the node can answer from its old state and vote. If its wall clock was restored too, a write without a writer that it coordinates in that time can be dropped as a retry.

**Tests.** `MetadataLogTest.suspendedVoterCommitsNothingUntilItHasRecoveredFromBothOthers` failed without the fix. `KeyStateTest.generatorThatResumesFromASnapshotReusesNoDot` has a case for the wall clock, and
`generatorThatResumesWithRestoredClocksReusesNoDot` is expected to fail.

**Cost.** With 3 voters, one down and another suspended, ring changes wait.
