# ST-1: A restart with slow clocks destroys values without a TTL

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** 1,000 keys each had a permanent value and an expired sibling. After a clean restart of all three nodes with clocks 120 s slow, all 1,000 permanent values were gone from every replica.

**Cause.** An expired segment was unlinked with no record, and `Recovery` guessed from the wall clock whether a missing file had expired. It took the file for damage, and the sweep then dropped each whole key (ST-2).

**Fix.** Invariant: a segment that the last checkpoint lists is missing without damage only if its removal was recorded first. The record is an empty file, `ID.expired`, whose directory entry is synced before the
segment's bytes go. A node that is short of space renames the segment to that name and truncates it, which needs no new inode. The marker is deleted once a checkpoint no longer lists the segment.

A log record was rejected, because a full disk may have no room for it. Always renaming was rejected, because an expired log segment could then not become a spare.

A checkpoint of format 1 or 2 has no such record, so the start that upgrades a directory still consults the wall clock. Treating each of those segments as lost would give every upgrade under
expiring traffic a full catch-up, and the upgrade from 0.1.0 a false `DATA_LOSS`. A slow clock at that start now costs a catch-up and no value (ST-2). For a fast one, see ST-3.

**Tests.** `CorruptionTest.acceptsRemovalOfExpiredSegmentWhenWallClockIsSlow` failed before the fix. `slow_clock_restart_destroys_siblings.py` passes.

**Cost.** One directory sync for each expired segment, off the write path. The checkpoint manifest has a new field (format 3).

**A bug of the fix.** The independent tester of the fix (a model) showed that one failed sync of a marker kept 100 MiB of expired segments until the next start. A failed removal is now repeated.
`CorruptionTest.retriesRemovalOfExpiredSegmentsAfterFailedSync` failed before that, and the script is `failed_sync_keeps_expired_segments.py`.
