# A reboot while another replica is down

Status: modelled in `model/replica_set.pml`, and not built yet.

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

`Placement` gains `excluded`, one replica or none, and the flag `isExclusionComplete`. `ControlState` gains, by member, the last lineage that was
claimed through the log, with the claiming process's incarnation. Both start only once the feature gate is open.

**Invariant.** While the newest placement has a complete exclusion, both other replicas have stored every `OK` write.

## Protocol

| Step | Rule | Code | Mutant |
|---|---|---|---|
| Exclude | After about 5 s of silence, the leader sets `excluded` and raises the placement epoch. It skips a partition with an exclusion or a fenced transfer. | `ViewEditor` | |
| | An excluded replica counts in no quorum and gives no vote. It still is a copy for `HINTED`. | `Placement.isQuorum`, `CatchUp.countsForQuorum` | `EXCLUDED_COUNTS` |
| Complete | B and C each sync from the other, and report to the leader. | A new class beside `TransferExecutor` | `COMPLETE_WITHOUT_SYNC` |
| | The source has the epoch on disk before the sync starts. | As `TransferAttempt.awaitFence` | `REPORT_BEFORE_PEER_EPOCH` |
| | The source is caught up. | `SyncResult.wasSourceCaughtUp` | `REPORT_FROM_OLD_DISK` |
| | The leader sets the flag after both reports, without a new epoch. | `ViewEditor` | `COMPLETE_AFTER_ONE_REPORT` |
| | A report counts only in its epoch. A new leader needs both again. | | `REPORT_OUTLIVES_EPOCH` |
| Claim | A rebooted B commits its lineage to the log, and waits for the view of that commit. The claim holds for the partitions whose exclusion is complete in that view, at those epochs, and for this process only. | `CatchUp`, a new `Command` | `NO_LOG_CLAIM` |
| Catch up | With a claim, `listSources` and `followsEarlierWrites` leave out the excluded replica. B still syncs from C, and from the target of a fenced transfer, at the same epoch. | `CatchUp` | `CATCH_UP_BY_CLAIM_ALONE` |
| | The sync starts `IN_FLIGHT_NANOS` after C has saved B's lineage, as now. | | `NO_WAIT_FOR_WRITES` |
| | C need not be caught up, so both may reboot. | | `SOURCE_MUST_COUNT` |
| Clones | A lease, and the confirmation of an inherited flag, come only from a replica that is not excluded. | `CatchUp` | `LEASE_FROM_EXCLUDED` |
| | A process resets its partitions, before it counts under a view, if that view has a claim of another lineage that its previous durable view lacked. | `CatchUp.handleNameConflict` | `CLAIM_NOT_IN_VIEW` |
| Readmit | When A answers, the leader clears both fields and raises the epoch. It needs no sync and neither B nor C, because any two replicas still intersect. | `ViewEditor` | `READMIT_NEEDS_BOTH` |
| Transfer | While a replica is excluded, only it may be a transfer's source. The fence and an abort keep both fields, and the commit clears them. | `ViewEditor`, `TransferPlanner` | |

The claim is needed because B's disk may predate a readmission. B and A may have acknowledged writes since then, while C has not learned that epoch.

An address change raises the epoch and keeps both fields; the model has no such step. A forced removal of B or C must readmit A, or be refused.

## Limits

- The claim needs the metadata log. Three voters with one dead and one rebooted have no quorum, so a cluster of three gains nothing. It must not exclude, since a
  readmission could then wait for the log too. A cluster of four replaces the dead voter after 20 s.
- If B reboots before the exclusion is complete, the partition waits for A or an operator. That history equals one in which B was rolled back.
- `LastCopyTracker` keeps B's reboot as a possible loss of hints until A answers or is [released](bounded-holders.md). B must not show as `catching_up` for that alone.

## Bounds of the model

The exclusion was searched with 3 nodes: 3 epochs with a lost disk or a clone, and 2 epochs with a lost disk and any number of reboots. A search of 3 epochs with both passed
once, in 3.6 million states. With transfers it has the bounds in [re-replication.md](re-replication.md).

**Wrong guess: that a readmission needs a sync.** A has kept whatever it acknowledged, or else is not caught up. A read of A and B finds every `OK` write as before.
