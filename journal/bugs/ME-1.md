# ME-1: Remounted volumes delete acknowledged writes as orphans

Status: partly fixed

**Found by.** The membership tester, the tester of public reports and the design review (all models).

**How it showed.** Two nodes ran once on empty mount points. When their volumes returned, they discarded up to 1,000 of 1,000 acknowledged writes.

**Cause.** The only veto was a `DATA_LOSS` record, which lay on the temporary directories, was cleared by `acknowledge-loss`, and never existed for hinted writes.

**Fix.** Invariant: a value is discarded only after every other member has answered, has passed a disk probe and its peers' rollback check, and knows no disk loss at or after the value's horizon.
`DiskLossTime` records an empty, rolled-back or corrupt directory and forced removals, and no command clears it. A leaving member hands its record to the ring.

Two cases remain. If the second disk was rolled back and no running peer saw its later state, it looks rebooted, and the value is discarded. Losses that release 0.2.0 has acknowledged or never recorded are unknown after the upgrade.
Saving discarded values in the backup format would make both recoverable. That was not built: the core has no file output, and the file format lives in the CLI.

**Tried.** Storing the loss on the third replica was rejected by reasoning, since it misses writes on fallbacks. Timestamps are not comparable with the loss's time, because the stamp clock can restart from a member that stopped earlier.
Counting every reboot as a loss would close the first remainder, but would disable the check in any large cluster.
The first version counted every removal and the upgrade as a loss, and never gave a loss its time. The reviewer (a model) showed 80 of 80 deleted keys revived; 1,000 simulator seeds had not.

**Tests.** `RemountedVolumeTest`: 5 of its first 7 cases failed on 0.2.0, and both cases of `orphanIsDiscardedDespiteAnEarlierLossOrALaterDeparture` failed on the first version. One expected failure shows the unobserved rollback. `remounted_volumes_discard_writes.py` passes, also with `--rolling`.

**Cost.** An old directory with suspected orphans does not catch up on those partitions while a member is down. After a second disk loss, or in a cluster of mixed releases, it keeps unacknowledged values, so one whose delete is forgotten can return. One new blob, and new fields in the ring and in two replies.
