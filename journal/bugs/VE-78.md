# VE-78: Reads omit a restart until the one replica that preserves it is read

Status: redefined by the contract

**In 0.5.0.** The old disk's higher sequence replaces the restart on every replica and read path (`OrphanSequenceTest`). Reads no longer alternate, but the restart is not kept. See [the merge rule](../merge-rule.md).

**Found by** the simulation, in seed 830002784 of f58c21d0. It was not reproduced on real processes.

**How it showed.** An old disk returned with an unacknowledged higher sequence. Quorum reads omitted a restart that had got `OK` for 0.6 s, and then showed it again.

**Cause.** Aborted transfers had left the replicas with different complete times, and the marker's stamp was between them. Two replicas took the marker for one that may have been acknowledged, and removed the restart. The third [preserved it](../restarted-sequences.md#a-preserved-value).
Promise 1 allows either result, but not a change from the first to the second.

**Fix.** Invariant: a replica preserves a version if a reachable one has preserved it, or would. No complete time is above a node's horizon floor, so only a marker between the two needs the others.

| Path | For such a marker |
|---|---|
| Repair and handoff | `HolderCheck` returns the highest complete time among the replicas without it. |
| Reads | The copy is undecided, as in [VE-76](VE-76.md). |

**What remains.** The replica with the higher complete time is down. The others cannot tell whether it acknowledged the marker's write together with the source, as in [VE-63](VE-63.md#why-the-rest-has-no-fix), so they remove the restart until it returns.
By reasoning, a replica that lacks the restart and gets the marker first counts as a second holder, so two checks that it overtakes can differ until the next repair.

| Option (reasoned) | Why not |
|---|---|
| Take every marker below the horizon floor for late | The floor rises before the hints are delivered, so a retry would revive a deleted value. |
| Remove the restart on the last replica too | That loses a value which can be kept. |

**Tests.** `LateMarkerTest.replicasWithALowerCompleteTimePreserveTheRestartToo` and `readOfReplicasWithALowerCompleteTimeShowsTheRestart` failed without the fix. `readShowsTheRestartWhileTheReplicaWithTheHigherCompleteTimeIsDown` is expected to fail.
They replace an expected failure of `CopyMergerTest`, whose replicas could not ask each other.

**Cost.** Three round trips for such a key. Until repair has decided it, a page of a range, scan, backup or feed can fail, and so can its read while the third replica is down.
