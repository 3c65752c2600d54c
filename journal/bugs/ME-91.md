# ME-91: A disk that is erased during a ring change raises `POSSIBLE_DATA_LOSS`

Status: open, only after corruption

**Found by** an independent reviewer (a model), after narrowing the simulator's check of that warning to rollbacks and clones.

**How it shows.** One node starts on an empty disk while a node is being added. The cluster reports `POSSIBLE_DATA_LOSS` until `weir repair acknowledge-loss`, which also expires the feed cursors and backup chains of that node's partitions.
No directory was rolled back or cloned, and no write is lost. It occurred for 1 of the 5 nodes when the erasure followed the command at once, and for none when it followed after 250 ms or 20 s. Release 0.4.1 has no such warning.

**Cause**, by reading. `LateLossDetector.followView` counts every change of the peers as a catch-up, also for a directory that has just started empty and has no copy that counts. A peer's first answer after that change is then late.

**Fix for an empty disk.** A change of the peers is ignored while the directory is empty and unverified. A random seed had shown a second trigger: the empty node got its first view from a replaced node, and then the current one.

**Tests.** `ErasedDiskTest.clusterBecomesHealthyIfTheDiskIsErasedDuringARingChange` and its control, which erases the disk after the change. The random simulation no longer excuses this case.

**After corruption.** A recovery that finds corruption raised the same warning in 1 seed of 3,550. The random simulation does not excuse that. Its cause is not traced, and it has no directed test.
