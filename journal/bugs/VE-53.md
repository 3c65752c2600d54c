# VE-53: An expired hint removed a later write that got `OK`

Status: fixed, with a documented limit

**Found by** the promise check, and accepted in [VE-50](VE-50.md). The independent versions tester (a model) showed it on 0.4.0.

**How it showed.** Two cut-off fallbacks held sequence 1000 with a TTL of 1 s. Three grace periods later, sequence 1 got `OK`. After the partition, 50 of 50 keys were empty.

**Cause.** A write carried the cluster's horizon, which stalls during a partition. The ended marker therefore covered it.

**Fix.** The horizon [follows the write's stamp](../restarted-sequences.md#the-horizon), once every member runs 0.4.1. That entry has the other options, and the cost.

**The first fix was incomplete.** A coordinator that stamped a write again kept its old horizon. After a reboot in isolation, the ended marker still removed that write.
The new seeds from 800,000,000 found it in 800000003 of `PURGES`. A writer's write now gets a current horizon (`expiredHigherSequenceKeepsALowerOneThatIsStampedAgain`).

## Why 0.4.0's two answers cannot return

**A lagging pair.** Two fallbacks reboot in isolation, and acknowledge sequence 9 with a TTL of 30 s. The replicas acknowledge sequence 8 after 60 s.

| History | The fallbacks | Right result |
|---|---|---|
| 1 | Are down for 60 s, and then take sequence 9 | It replaces sequence 8. |
| 2 | Start at once with wall clocks that are 60 s fast, take sequence 9, and are paused by their hypervisor for 60 s | Sequence 8 is a restart that got `OK`, and stays. |

`ClusterMonotonicClockTest.laggingWriteHasTheTimesOfAnEarlierWriteBeforeAPause` runs both. The write has the same stamp, wall time and recorded lag in each.
A longer bound for lagging writes, by the measured jump, by wall time or by `node.absence_timeout_ms` as in 0.4.0, therefore loses sequence 8 in history 2. A wall-clock error would then decide which write wins.
Refusing writes with a TTL on an unconfirmed clock would stop a vehicle's plain writes after every reboot with a member down. The sibling is the smallest error, so `KeyOracle.mayLagBeyondItsBound` keeps its excuse.

Three of 9,000 seeds on a3569f6e reached a lag that the oracle did not derive. It now counts each of them, and the three pass on that build.

| Seed | The lag | Result |
|---|---|---|
| 820003475 | 15 s, from a disk that was rolled back across a reboot, beside a resumed node | A lower sequence outlasted a delete of 0.2.0, whose period was 5 s. |
| 9202120 | 17 s, which a new node took from a resumed pair | The same |
| 9203971 | About 10 s, on an unacknowledged delete that returned with an old disk | The delete passed for an earlier write, and the value was preserved. No answer was wrong. |

Seed 1200001486 on f1333747 was one more. An erased node took a lag of 13.5 s from a rebooted one, and the two acknowledged a delete with a period of 5 s. The oracle derived 7.4 s from the erased disk's downtime.
`ClockHistory` now treats such a node as a new one, and derives 13.7 s.

**A late retry.** After the period, a retry and the first write of a restarted writer with the same sequence and value are the same request, and meet the same state. 0.4.0 answered `OK` during an outage, and hid both.
That hides an acknowledged value in the second history. A refusal by the replicas that still hold the first attempt was rejected by reasoning: it refuses that writer until the outage ends, and a fallback would store the request anyway.

## Tests

`LateSequenceTest.expiredHigherSequenceKeepsALowerOneThatWasWrittenDuringTheSamePartition` replaces the test that expected the loss.
`KeyOracle` let a marker remove a value at any time after a fault, and now only within its period. The promise check's `--partition` is deleted. Without the fix, seed 800000003 of `LONG_OUTAGES` failed.

**With [one cluster clock](../cluster-clock.md).** The lag needs slow wall clocks at the reboot, or a pause by a hypervisor. A retry after its period is a new write by the contract, which is no fix.

The sibling is a limit. By reasoning, the two histories above still leave equal states, although their test went with the recorded lags. With `ttl.count_downtime=false` they need no wrong clock: the fallbacks are down for 60 s either before the write or after it, and only wall time differs, which that setting distrusts.
