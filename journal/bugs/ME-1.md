# ME-1: Remounted volumes delete acknowledged writes as orphans

Status: fixed, with a documented limit

**Found by.** The membership tester, the tester of public reports and the design review (all models).

**How it showed.** Two nodes ran once on empty mount points. When their volumes returned, they discarded up to 1,000 of 1,000 acknowledged writes.

**Cause.** The only veto was a `DATA_LOSS` record, which lay on the temporary directories, was cleared by `acknowledge-loss`, and never existed for hinted writes.

**Fix.** Invariant: a value is discarded only after every other member has answered, has passed a disk probe and its peers' rollback check, and knows no disk loss at or after the value's horizon.
`DiskLossTime` records an empty, rolled-back or corrupt directory and forced removals, and no command clears it. A leaving member hands its record to the ring.

A directory keeps the gaps between its incarnations, so it recognizes a position of another directory under any wall clock. Peers return their last 16 processes in every reply, and a discard waits until the node's peers have compared their disks with its records.
A returning volume therefore reveals the rollback of the second disk. Under a slow clock, an incarnation has a random part, since two starts from one snapshot used to get the same one.

Keys are saved in the backup format before a discard. The first version wrote until the disk was full, which the independent reviewer (a model) showed. It now checks the space of catch-up first and for each page, charges each page to it, and deletes a partial file. The three tests of that quota in `BackupFilesTest` fail without the checks.

## Why no fix is possible

A value is still discarded, and absent until `weir restore`, if no directory has recorded the second disk's later state, or if 0.2.0 left no record of the loss. Positions are saved every 5 s, and only by replication peers.
Take two histories that end with the return of A's directory, which holds the value W:

1. A and B acknowledge W. B is restored to a snapshot from just before W. Reads must show W.
2. Only A stores W, and B reboots. A higher sequence with a TTL replaces W, expires and is forgotten. Reads must not show W.

All directories hold the same in both. To tell them apart, expired keys would have to leave a permanent record, or each acknowledgement would have to wait for a durable record of its second disk's position.

The same two histories cover the other remainders. If B's disk is known to be lost in both, the node keeps W, which is wrong in history 2. If 0.2.0 repaired that loss, it left no record, and W is discarded, which is wrong in history 1.

**Tried.** Storing the loss on the third replica was rejected by reasoning, since it misses writes on fallbacks. Timestamps are not comparable with the loss's time, because the stamp clock can restart from a member that stopped earlier.
Counting every reboot as a loss was built. History 1 then passed, as did 1,500 simulator seeds, but history 2 (`orphanIsDiscardedDespiteALaterReboot`) revived the value. It was not kept: history 2 needs one disk fault and history 1 two, and the backup makes history 1 recoverable.
The first version counted every removal and the upgrade as a loss, and never gave a loss its time. The reviewer (a model) showed 80 of 80 deleted keys revived; 1,000 simulator seeds had not.

**Tests.** `RemountedVolumeTest`: 5 of its first 7 cases failed on 0.2.0, and both cases of `orphanIsDiscardedDespiteAnEarlierLossOrALaterDeparture` failed on the first version. Its three expected failures show the remainders. `remounted_volumes_discard_writes.py` passes, also with `--rolling`.
`returningVolumeRevealsTheRollbackOfTheOtherDisk` and `rollbackUnderASlowClockIsDetected` failed without their fixes. `unobserved_rollback_discards_writes.py` lost 1,000 of 1,000 writes before and passes. With `--unrecorded` it is the expected failure, and `--restore` then recovers every write.

**Cost.** An old directory with suspected orphans does not catch up on those partitions while a member is down. After a second disk loss, or in a cluster of mixed releases, it keeps unacknowledged values, so one whose delete is forgotten can return. One new blob, and new fields in the ring and in two replies. Partitions with orphans also wait while the disk has no space for their backup.

## 0.4.0: no discard

This supersedes the fix above. [An old disk's writes are merged](../orphaned-writes.md#040-never-discard), so history 1 is right, and history 2 is a limit.

**Proof of the limit.** A stores W, and then runs on an empty directory. B reboots.

1. B had stored W too, and boots from a snapshot from just before it. The key gets no other write.
2. B never stored W. A higher sequence with a TTL is acknowledged, expires and is collected.

Collection leaves nothing of a key, and the snapshot equals B's disk in history 2. When A's first directory returns, all nodes therefore hold the same of this key in both histories.
One needs W and the other its absence. Keeping W is the side that a client can undo. History 2 needs one disk fault and history 1 two, so 0.3.0 was right in the more likely one.

W also appears if no node has rebooted. History 1 then needs B to resume from a recent memory snapshot, which [equals a pause](VE-16.md#why-the-stale-read-is-a-limit).

**Tests.** `RemountedVolumeTest.acknowledgedWriteReturnsWithOneVolumeAfterAnUnobservedRollbackOfTheOther` and `unobserved_rollback_discards_writes.py --unrecorded` have history 1.
`orphanWhoseSuccessorIsForgottenStaysUntilItsWriterReplacesIt` and `old_directory_returns_orphans.py` have history 2.
