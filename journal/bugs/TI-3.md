# TI-3: A formerly slow node can miss the 60 s of convergence

Status: partly fixed

**Found by.** A run on 120 machines. The independent liveness tester (a model) showed the symptom on six busy local nodes.

**How it showed.** 60 s after the triple fault, 6,831 of 83.7 million copies were behind. Locally, 66 of the node's 128 partitions were current while 41 still lacked over 80% of the fault's writes.

**Cause.** Pulls were ordered by how long their partition had had any pull, so a queued full repair let current partitions overtake the others. Hints could be deferred for 2 minutes, and the cool-down of [TI-1](TI-1.md) spent most pulls on new writes.
A peer that said that it was behind was not pulled from for 600 rounds, and one that was refilling its copy not at all.

**Fix.** The order now counts only pulls of the same priority, hints wait 30 s at most, and the cool-down is gone. Invariant: no deferral is as long as the promise.
A lagging peer is pulled from after 21 rounds, with one pull for all its waiting buckets, and a refilling one is synced from every 40 rounds.
Simply comparing a refilling peer's buckets also worked, but exceeded the traffic limit of `ExchangeTest.exchangesLittleWithNodeThatIsBeingRefilled`.

**Tests.** `PartitionRepairTest.pendingRoutinePullGivesItsPartitionNoPrecedenceInRecovery`, `BucketTrackerTest.pullsFromPeerThatIsBehindWithinSixtyRounds` and both cases of
`FarBehindTest.peersPullAWriteThatOnlyItHolds` failed before their fixes; the last then waited 30 s, and now 45 s. The shorter deferral of hints has no test of its own.
A case of `ExchangeTest` required that nobody lists a lagging peer for 90 s. It now requires no listing for 20 s, and then each key once.

`busy_nodes_miss_convergence_limit.py` is the six-node case, at 58,000 writes/s. On 8 cores it converged after 30.8, 38.5 and 38.1 s, and after 30.4 s before the change to lagging peers.
The tester's run of 0.2.0 had 196,852 copies behind at 60 s. This script's only run on 0.2.0 was void, because its generator started late.
The write p99 in its fault was 342, 258 and 101 ms, and 54 ms in the earlier run. In the first two, the nodes used 85 to 89% of their cores, and the peaks began before the 21st round.
On 120 machines, 0.3.0 left 2,567 copies behind. [One run of 0.4.0](../unsharded-clients.md#results) on less busy hosts converged in 40 s, for the 11 of 20 generators whose results were saved.

**Saturated loops in simulated time** ([CK-11](CK-11.md)). No stall of the replicas' catch-up showed: its rate follows the background share of a pass.
`SaturatedLoopTest.starvedNodesConvergeWithinSixtySeconds` and `starvedNodesConvergeWithTwoThirdsOfEachPass` are the expected failures. They model starved nodes, and do not reproduce the run on 120 machines.

**Cost.** During a long refill, more hinted values are sent twice. A node that lags for over 21 s lists the keys of its partial buckets for both peers.

## Status on saturated cores

Two independent testers (models) saw `COPIES_MISSING` 60 s after healing, under load. In the core tester's run, all copies were equal at 90 s, and at the end no hint was left and the sync lag was under 1 s.
The operator-tools tester's case was repeated on 4 cores, with metrics every 8 s. The load continued throughout, at about 100 writes/s.

| Processes | Result after a rollback of all disks of a cluster |
|---|---|
| 10 nodes, two links, backups and restores, partly beside builds | In the primary, not `HEALTHY` within 130 s, in 2 of 2 runs. Both became `HEALTHY` after the load had stopped. In a further run, the standby became `HEALTHY` under load, 113 s after the fault began. |
| 8 nodes, one link and backups | `HEALTHY` within 28 s of the restart, twice in one run |

Nothing was stuck. The sync lags rose to 78 s and the hint ages to 60 s, but each fell again under load, and every node kept comparing and fetching keys. The watermark advanced in the run that sampled it.
Starved nodes were cooled down again and again, which made new hints and new differences. An owner that is pulling defers a scan of hints for up to 30 s, and the check allows 10 s, so a handful of hints kept it failing.
Release 0.4.0 was not run.
