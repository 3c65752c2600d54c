# VE-53: An expired hint removed a later write that got `OK`

Status: fixed, except as the [known issues](../../README.md#known-issues) state

**Found by** the promise check, and accepted in [VE-50](VE-50.md). The independent versions tester (a model) showed it on 0.4.0.

**How it showed.** Two cut-off fallbacks held sequence 1000 with a TTL of 1 s. Three grace periods later, sequence 1 got `OK`. After the partition, 50 of 50 keys were empty.

**Cause.** A write carried the cluster's horizon, which stalls during a partition. The ended marker therefore covered it.

**Fix.** The horizon [follows the write's stamp](../restarted-sequences.md#the-horizon), once every member runs 0.4.1. That entry has the other options, and the cost.

**The first fix was incomplete.** A coordinator that stamped a write again kept its old horizon. After a reboot in isolation, the ended marker still removed that write.
The new seeds from 800,000,000 found it in 800000003 of `PURGES`. A writer's write now gets a current horizon (`expiredHigherSequenceKeepsALowerOneThatIsStampedAgain`).

**Tests.** `LateSequenceTest.expiredHigherSequenceKeepsALowerOneThatWasWrittenDuringTheSamePartition` replaces the test that expected the loss.
`KeyOracle` let a marker remove a value at any time after a fault, and now only within its period. The promise check's `--partition` is deleted. Without the fix, seed 800000003 of `LONG_OUTAGES` failed.
