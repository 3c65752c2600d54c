# VE-78: Reads omit a restart until the one replica that preserves it is read

Status: open

**Found by** the simulation, in seed 830002784 of f58c21d0. It was not reproduced on real processes.

**How it showed.** An old disk returned with an unacknowledged higher sequence. Quorum reads omitted a restart that had got `OK` for 0.6 s, and then showed it again.

**Cause.** Aborted transfers had left the replicas with different complete times, and the marker's stamp was between them. Two replicas took the marker for one that may have been acknowledged, and removed the restart. The third [preserved it](../restarted-sequences.md#a-preserved-value).
Promise 1 allows either result, but not a change from the first to the second.

**Fix.** None was attempted. A replica could ask the peers with a later complete time whether they lack the marker, as `HolderCheck` does for [VE-63](VE-63.md).

**Test.** `CopyMergerTest.readOfTwoReplicasShowsARestartThatTheThirdPreserves` is expected to fail.
