# ME-91: A disk that is erased during a ring change raises `POSSIBLE_DATA_LOSS`

Status: fixed

**Found by** an independent reviewer (a model), after narrowing the simulator's check of that warning to rollbacks and clones.

**How it shows.** One node starts on an empty disk while a node is being added. The cluster reports `POSSIBLE_DATA_LOSS` until `weir repair acknowledge-loss`, which also expires the feed cursors and backup chains of that node's partitions.
No directory was rolled back or cloned, and no write is lost. It occurred for 1 of the 5 nodes when the erasure followed the command at once, and for none when it followed after 250 ms or 20 s. Release 0.4.1 has no such warning.

**Cause**, by reading. `LateLossDetector.followView` counts every change of the peers as a catch-up, also for a directory that has just started empty and has no copy that counts. A peer's first answer after that change is then late.

**Fix for an empty disk.** A change of the peers is ignored while the directory is empty and unverified. A random seed had shown a second trigger: the empty node got its first view from a replaced node, and then the current one.

**Tests.** `ErasedDiskTest.clusterBecomesHealthyIfTheDiskIsErasedDuringARingChange` and its control, which erases the disk after the change. The random simulation no longer excuses this case.

**After corruption.** A directory whose corruption is not repaired yet recovers as an empty one, so the cause and the fix are the same. The seed of 1 in 3,550 cannot be replayed on this build, but a directed test showed the warning.

**Two more causes.** Neither needs a ring change.

| History | Cause | Fix |
|---|---|---|
| The erased disk's last process had reached only one peer, which answers after the catch-up. | Any newly revealed process was late. | A directory that began empty and has recorded that loss counts it as the same loss, if the peer's first answer names only processes with lower incarnations than this directory's first. It still catches up again. |
| The erased node stops before its first blobs are durable (seed 3000226). | A missing set of checked peers meant a directory of 0.4.1. | It means that only if all peers have answered an earlier process. |

The first fix did not compare incarnations at first. It omitted the warning if the name's old disk restarted beside the new one and reached only that peer. `OldDiskAfterErasureTest` then lost an acknowledged write, and no check failed.
Only wall time tells that restart from one before the erasure, so two cases remain, by reading. A fast clock at the empty disk's start still omits that warning, and a slow one raises it needlessly. An old disk that runs on without a restart has never raised it.

`ErasedDiskTest` has a test for corruption and for each row, and each failed without its fix.
