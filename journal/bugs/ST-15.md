# ST-15: A full disk can refuse deletes or stay full

Status: partly fixed

**Found by.** A randomized store test, and then the independent review of weakened tests (a model).

**How it showed.** `FullDiskModelTest` once refused deletes for 60 s. A directed test failed in 9 of 10 runs and was deleted. Separately, a 64 MiB volume with 285,000 values of 16 bytes stayed full after half of them were deleted.

**Cause.** After another process has taken every free byte, the node releases a small trial from its reserve file, and the rest only if the trial is still free at the next measurement. Its own checkpoint took the trial, so it mistook itself for that process.
The second case has another cause: a deleted key keeps its index row, which is larger than a tiny value.

**Fix.** Invariant: no checkpoint starts while its room is still in the reserve file. The deleted test and the three deleted cases are back, and the checkpoint thread is no longer blocked in them.

The restored test first passed in 4 of 4 single runs, which looked like a fault of the old simulated volume. That guess was wrong: repeated in one warm JVM, it failed 96 and 91 of 100 times. With the fix it failed 0 of 100.
The restored cases then still failed about 1 run in 50. The first guess was a race with the store's tick, which the tests now stop; the failure stayed. A trace showed the cause: when a spare segment existed, the space
of its deletion passed for a trial that nobody had taken. The release now precedes that deletion, and those cases always have a spare.
With a spare, the directed test no longer exhausts a trial, and for a while it ran only without one. That variant failed 11 of 60 runs for another reason: a running checkpoint's file counts both as used and as still needed, so a delete from repair
can be refused until the next measurement. A measurement now credits what that checkpoint has written, and the test runs both variants. With a spare it failed 33 of 61 runs before that, and 0 of 61 after.

The control of the tiny-value script, with 4,000-byte values, failed too: 12 to 16% of the later writes were refused. That was a third cause. Cleaning stopped at the low mark, since the allowed garbage can exceed a small or full disk,
and a burst then outran it. Cleaning now continues while the garbage exceeds the room for client values.
Its test then failed 2 of 6 runs on a busy host: the cleaned segments had become 135 spare files, which are no room either. Spares now take at most an eighth of the space above the low mark, and it passed 6 of 6.

The second case stays. The row holds the marker that keeps a retry from reviving the value, which the data model promises for ever, so it cannot be freed. A process that keeps taking every freed byte also still wins in the end.

**Tests.** `DiskSpaceTest.restoresHeadroomAlthoughOwnCommitsTakeEachTrialRelease` and `reclaimsGarbageThatExceedsTheRoomForValuesBeforeTheDiskIsLow` failed before their fixes.
`deletes_of_tiny_values_free_nothing.py` and `DiskSpaceTest.acceptsDeleteAfterAnotherProcessTookEveryFreeByteAThousandTimes` are the expected failures.

**Cost.** A checkpoint on an exhausted file system can start one measurement later. A disk with more garbage than room cleans earlier, and so copies more; that was not timed.

**A burst outran the cleaning.** The script's control failed 2 of 6 runs on a busy host, and 1 of 5 on 12269974: 4 to 10% of a burst of 13 MB on the 64 MiB volumes got `UNAVAILABLE`. A trace of the file sizes showed two causes.

- Cleaning stopped once the garbage equalled the room, so up to half of the freed space was no room yet, and a burst of 0.4 s outran the rest.
  A store that is larger than its room now keeps one segment of garbage while that room is below 3 checkpoints. `DiskSpaceTest.idleStoreReclaimsGarbageThatIsSmallerThanItsSmallRoom` failed without that, with 4.3 MB left on a 16 MiB volume.
  Such a store copies more; that was not timed. A larger room keeps the former rule, since a share of it would raise the write amplification of every half-full disk.
- The script was wrong too. Each refused write of its fill may stay on one node, and repair copied up to 3,000 of them into the 7,000 values' freed space. The first guess was that the new rule had no effect: that disk was full of live values.
  The script now counts those copies, and writes half as many keys as a node has lost in all.

With the corrected script, the control passed 4 of 4 runs with the new rule, and 2 of 4 without it, on a busy host. A burst that exceeds the room can still be refused until the cleaning has caught up.

**No schedule of trials fixes the last case.** Only a release can show that the other process has stopped, and while it runs, each release is lost. A node that resumes within a bounded time therefore needs an unbounded reserve.
An exponential backoff with a counter of its own for waiting deletes was written and discarded without a run, since it has the delay for which the [first backoff](../full-disk.md#the-release-backoff-and-what-replaced-it) was removed.
A fix needs a store that reuses its own blocks without returning them to the file system, which RocksDB's files prevent.
