# VE-29: A node that reboots cut off shows expired values to STALE reads

Status: fixed, with a documented limit

**Found by** the independent history tester (a model), on real processes. With correct clocks, 100 of 100 values were shown 22 s after a TTL of 5 s.

**Cause.** A wall clock that no peer had confirmed hid nothing, and the stamp clock had not counted the stop.

**Fix.** A `STALE` or `LOCAL` read may miss values. Until the node hears a peer, its own wall clock therefore measures its reboot or suspension for them.

**Remainder.** The values are still shown if that wall clock missed the stop too. Two replicas that resume from a suspension and reach only each other show them to all reads, quorum reads included.
With `ttl.count_downtime=false`, the `STALE` and `LOCAL` reads of rebooted nodes that reach only each other show them too.

**Tried.** Counting an unconfirmed outage for those reads passed their test. It was undone: such nodes cannot tell this from an outage of all hosts, after which that setting promises to show the values.

## Why no fix is possible

A cut-off node whose two clocks have both paused is in the same state as one that never paused. Refusing would end `STALE` reads of expiring values on every cut-off node.

Two cut-off hosts are suspended for an hour, or their wall clocks step forward by an hour. Their states are equal, and a TTL of a minute has ended in the first history only. Hiding the value would let a wall-clock error hide an acknowledged write, and a refusal would let it fail reads. This assumes that no clock counts the suspension ([VE-39](VE-39.md)).

**Tests.** `ClusterMonotonicClockTest.staleReadOfANodeThatResumesInIsolationShowsNoExpiredValue` failed without the fix.
`DowntimeTest.staleReadOfTwoRebootedNodesShowsNoExpiredValueWithoutCountingDowntime`,
`staleReadOfAnIsolatedNodeWithAHiddenPauseShowsNoExpiredValue` and `LaggingStampTest.quorumReadOfTwoResumedNodesInIsolationShowsNoExpiredValue` are expected to fail. `stale_read_shows_expired_values.py` passes.

**Cost.** On such a node, a fast wall clock hides live values from those reads.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

A kernel suspension now counts as downtime, and `quorumReadOfTwoResumedNodesInIsolationShowsNoExpiredValue` passes with one. The other cases are limits. With `ttl.count_downtime=false`, two cut-off nodes have the same state whether the others kept running or not. The tests are `staleReadOfAnIsolatedNodeCountsNoHiddenPause`, `hypervisorPauseOfTwoIsolatedNodesHidesNoValueUntilTheyRejoin` and `staleReadOfTwoRebootedNodesHidesNoValueWithoutCountingDowntime`.
