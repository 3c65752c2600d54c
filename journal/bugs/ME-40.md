# ME-40: `can-stop` skips its lag check for an impaired host

Status: fixed

**Found by** the independent membership and upgrade testers (models).

**How it showed.** The link between two replicas was cut. `can-stop` refused the third host, until one of its nodes died or became slow. After the stop, reads or all writes failed.

**Cause.** A node reported one lag for all peers. An impaired node causes lag, so the whole check was skipped for its host.

**Fix.** A node also reports the peers from which it lags. For an impaired host, `StopCheck` checks each pair of serving replicas of its partitions. For a node of 0.4.0, it uses the unreachable peers.

**Tests.** `WorkingNodeTest.impairedHostMayStopOnlyIfTheOtherReplicasReachEachOther`, and the two scripts of its cases.

**Cost.** One more field in a node's report.
