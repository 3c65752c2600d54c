# A reboot while another replica is down

Status: modelled in `model/replica_set.pml`, and built.

## Problem

Replica A is down, B reboots, and C runs. B cannot prove that its disk is intact, and a write may have been on A and B alone. So B must sync from A, and until then the
partition has no quorum. On 6 nodes, 29 to 49% of the reads failed. The partition's [re-replication](re-replication.md) stops too, since it needs two caught-up sources.

## Options

| Option | Assessment |
|---|---|
| Trust a disk that opens cleanly | An old disk answers wrongly. |
| A single-use token that a clean stop leaves with the peers | Reasoned. It covers no crash, but would help a cluster of three. |
| **Exclude A, so that every `OK` write is on both B and C** | Chosen. It is Kafka's in-sync replica set. |

## State

Each `Placement` has an `InSyncState`: the excluded replica, the two sync reports, and each replica's latest claim. It stays empty until the feature gate opens.
The first design kept the claims in `ControlState`, where every view update would have carried one for each member.

**Invariant.** While the newest placement has a complete exclusion, both other replicas have stored every `OK` write.

## Protocol

| Step | Rule | Code | Mutant |
|---|---|---|---|
| Exclude | After 5 s of failed polls, the leader sets `excluded` and raises the placement epoch. It skips a partition with an exclusion, a fenced transfer, or a second failed or banned replica. | `ExclusionPlanner` | |
| | An excluded replica gives no vote. It still is a copy for `HINTED`. Its direct vote is provisional, so no client changes. | `CatchUp.countsForQuorum` | `EXCLUDED_COUNTS` |
| Complete | B and C each sync from the other, and report to the leader. | `InSyncReporter` | `COMPLETE_WITHOUT_SYNC` |
| | The source has the epoch on disk before the sync starts, | | `REPORT_BEFORE_PEER_EPOCH` |
| | and is caught up. | | `REPORT_FROM_OLD_DISK` |
| | Both reports complete the exclusion, without a new epoch. | `InSyncState` | `COMPLETE_AFTER_ONE_REPORT` |
| | A report is accepted only in its epoch. | `InSyncChange` | `REPORT_OUTLIVES_EPOCH` |
| Claim | A rebooted B commits a random token to the placement, at the epoch of a complete exclusion, and waits for a view with it. | `CatchUpClaims` | `NO_LOG_CLAIM` |
| Catch up | With a claim, B omits A. It still syncs from C, and from the target of a fenced transfer, at the same epoch. | `CatchUp` | `CATCH_UP_BY_CLAIM_ALONE` |
| | The sync starts `IN_FLIGHT_NANOS` after B's start and C's last lease to another B. | | `NO_WAIT_FOR_WRITES` |
| | C need not be caught up, so both may reboot. | | `SOURCE_MUST_COUNT` |
| | With a claim, a rebooted A omits B if that is silent. | | `SOLE_SOURCE_NO_CLAIM` |
| Clones | A lease, and the confirmation of an inherited flag, come only from a replica that is not excluded. | `CatchUp` | `LEASE_FROM_EXCLUDED` |
| | A process resets a partition when it sees a new claim in its name with another token. | `CatchUpClaims` | `CLAIM_NOT_IN_VIEW` |
| Readmit | Once A is caught up, it asks the leader to end the exclusion at a new epoch. That needs neither B nor C, because any two replicas still intersect. | `InSyncReporter` | `READMIT_NEEDS_BOTH` |
| Transfer | Any replica may be the source. A complete exclusion survives the fence, an abort and the commit, unless A was the source. | `InSyncState` | |

The claim is needed because B's disk may predate a readmission. B and A may have acknowledged writes since then, while C has not learned that epoch.

An address change raises the epoch and keeps the exclusion; the model has no such step. No replica is omitted while another is banned.

## Limits and costs

- The claim needs the metadata log. Three voters with one dead and one rebooted have no quorum, so a cluster of three excludes nobody. A cluster of four replaces the dead voter after 20 s.
- A readmission needs the log too. If A reaches C but not the leader, and B then fails, the partition has no quorum. Before, A and C formed one.
- If B reboots before the exclusion is complete, the partition waits for A or an operator. That history equals one in which B was rolled back.
- `LastCopyTracker` keeps B's reboot as a possible loss of hints until A answers or is [released](bounded-holders.md).
- A coordinator that has not learned a new epoch answers `HINTED`.
- Full disks ([ME-31](bugs/ME-31.md)) gain nothing, since the one remaining sync needs the same space.

## Checks

The exclusion was searched with 3 nodes: 3 epochs with a lost disk or a clone, and 2 epochs with a lost disk and any number of reboots. With transfers, `model/run` has the bounds
in [re-replication.md](re-replication.md). One search of 4 nodes, 3 epochs and a lost disk passed in 12.2 million states.

200 seeds of the simulator's profile `EXCLUSIONS` passed, with 114 claims. With exclusions that count as complete at once, the oracle failed 4 of those seeds for a stale quorum read.
`InSyncReplicasTest` failed under each of four mutations of the code: no claim, one report, a vote of the excluded replica, and an ignored claim of a clone.

## Measurements

`benchmarks/run rolling-reboot --nodes 5 --workload latest --recovery-seconds 20` ran on 2 cores per node, with 19 to 23% steal time. Each row is one run of 4 reboots. No run lost a write or gave a wrong answer.

| Writes/s | Stop | Exclusion complete, s | Start to listening, s | Start to last failed read, s | Writes accepted |
|---|---|---|---|---|---|
| 5,000 | `--power-loss` | 9.5 | 6 to 7 | 13 to 14 | 99.8% |
| 16,667 | `--power-loss` | 11 | 7 to 11 | Over 20 | 97.2% |
| 16,667 | Clean | 11 | 5 to 10 | Over 20 | 97.2% |

The fleet's rate misses the target of 15 s, and its reboots therefore overlapped. The store opens no sooner after a clean stop. The wait for writes in flight adds 5 s, and the
missed writes come from sources that every quorum needs. The next section supersedes these figures.

## A rolling reboot under load

A rebooted node uses both of its cores for over 20 s. In a profile at half the fleet's rate, the compilers had 56% and the event loop 28%, with a lag of 60 to 500 ms in the first seconds. A pull has about a dozen steps that each wait that long.
The partitions without a quorum have one source with 4 slots, and shared the CPU time with all other pulls. The reboots therefore overlapped, and two cold nodes and a dead one overloaded the rest.

| Guess or option | Result |
|---|---|
| The warm-up delays the node. | Wrong. Under load it ends before it starts a synthetic node. |
| The rate limit delays the catch-up. | Mostly wrong. Without it, two reboots took no less time. |
| Start sooner. | Not changed. Touching the heap alone took 3.4 s on this guest, and [omitting that](storage-growth.md) only moves the cost. |
| **Give the pulls that block a quorum 16 slots per source, and all others one meanwhile.** | Chosen. |

| Nodes, writes/s | Load | Start to listening, s | Start to last failed read, s | Writes accepted |
|---|---|---|---|---|
| 5, 16,667 | That of the last row above | 5 to 9 | 11, 14, 14, 14 | 99.78% |
| 6, 20,000 | `--plain-writes --distribution uniform` | 6 to 8 | 19, 16, 13, 14 | All but 1 of 3.1 million |

These runs had under 2% of steal time, so **the change's own gain is not separated from that of the quieter host**. Before the change, three runs of the mixed workload needed 21 s or more; it was not run again.

Two kinds of writes still fail while a partition has one replica. One with a writer and a context needs a quorum. One that a higher sequence has overtaken gets an unknown outcome, because no second node confirms the refusal.
The generator's busiest vehicle sends hundreds of concurrent reports a second, so skewed keys have many of those.

A run with `--small` on an overloaded host accepted only 58% of the writes before its first reboot. It ended with unreadable keys, most likely because their exclusions were incomplete at that reboot.

## Counting the start as the wait

Reads waited for three steps in turn: the start of the process, 5 s for an earlier process's lease and writes, and a second sync. The 5 s ran from the first answer of C, although the earlier process had been silent since before the start.

C now reports how long no other process has reported in B's name, and the wait runs from then or from B's start, whichever is later. That equals a history of the old rule in which B started and reached C at once,
so the model is unchanged. C counts no time before its own start, and a node of 0.3.0 reports 0. The simulator treats a host's whole downtime as its start, which gives the shortest wait.

| Option | Assessment |
|---|---|
| Count only C's time since the last report. | Reasoned. A process without a lease still stores `HINTED` writes, whose second copy may be in flight. |
| Count only B's uptime. | Reasoned. The original of a clone still has its lease; `InSyncReplicasTest.slowlyStartedCloneWaitsForTheLeaseOfItsOriginal` covers that. |

Each row is one run on 6 nodes at 20,000 plain writes/s, on 16 cores at a high priority. The fifth node's reboot failed no read.

| Build | Steal, % | Start to listening, s | Start to last failed read, s | Reads accepted, % |
|---|---|---|---|---|
| Before | 1.7 | 4.0, 3.4, 4.2, 3.2 | 8, 7, 9, 8 | 93.6 |
| After | 0.1 | 2.7, 4.1, 3.4, 2.8 | 4, 6, 6, 7 | 95.5 |
| A later build, with mixed, skewed keys and `--power-loss` | 3.6 | 3.9, 3.2, 3.0, 3.8 | 8, 7, 11, 13 | 93.2 |

The change gains about 2 s after the process listens. The build before it met the target too, so the earlier 13 to 19 s probably came from the busy host. A read counts by its send time, and can wait 1.9 s.
1,000 seeds each of `EXCLUSIONS` and `PARTITIONED_ROLLBACKS` passed.

## Wrong guesses

- **A readmission needs a sync.** A has kept whatever it acknowledged, or else is not caught up. A read of A and B finds every `OK` write as before.
- **Only A may be a transfer's source.** That would have stopped every rebalance of a dead node's partitions. Ending the exclusion at each commit would have reopened the window in which a reboot blocks.
- **A's only source must be caught up.** The mutant without that rule held. Such a source counts only after its own sync from B, so the rule was deleted.
