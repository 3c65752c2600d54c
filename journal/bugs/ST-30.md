# ST-30: Intermittent read errors destroy intact values

Status: partly fixed

**Found by** the independent history tester (a model).

**How it showed.** For 15 s, 70% of the segment reads of two nodes failed at random while the third was down. No byte was damaged, yet 22 and 17 of 3,000 `OK` writes were lost. With errors on one node and another erased, 145 were.

**Cause.** A block counted as a [bad sector](../bad-sectors.md) after 4 failures, if any of 6 other blocks could be read after each. Failed control reads were thus ignored.
Without direct I/O, a control read could also come from the page cache while the device failed every read.

**Fix.** Invariant: a sector is bad only if failures depend on the address alone. The block must fail 16 times, between 24 reads of one other block that all succeed.
At any rate of independent failures, that happens for under 1 in 10^11 reads. The number of control reads varies, against periodic failures. Without direct I/O, no sector counts as bad.

**Replacement needs no proof.** Without direct I/O, the node cannot tell a bad sector from a failed device whose control blocks are cached. It therefore keeps a value whose read fails, fetches that version from the other replicas, and only then moves it.
`CorruptionTest.replacesValueInBadSectorFromOtherReplicasWithBufferedIo` covers that. Evicting the control block with `posix_fadvise`, or testing it with `mincore`, was rejected by reasoning: neither need see a file system's own cache, and a false proof destroys data.

**What remained.** Without direct I/O, the node did not know which keys an unreadable sector of the index, of a run's keys or of the log's tail held, so it could not fetch them.
A region that failed every read for a while, beside a readable one, still equalled a bad sector. [ST-33](ST-33.md) has the present rule, which leaves only the index.

**The index.** `bad_index_sector_is_never_repaired.py` is the expected failure: after 60 s, the node still could not read 159 of 20,000 keys (1 run). No data is lost.

| Option | Why not |
|---|---|
| Fetch each key that a read names, and write a newer row | The hash tree and the segments' live bytes need the old state, and every compaction of that file still fails. |
| Drop the table file once the peers hold its writes | Older files would show replaced rows again, and the summaries and the manifest are rows too. It needs a rebuild of the whole index. |
| Stop the node, as with direct I/O | The operator must still empty the directory, and until then all its other keys have one copy less. |

*An attempt that was discarded.* Writes to those keys make it worse. Their lookup is retried for ever, with the other keys of its batch, and every sync waits for it.
After all 20,000 keys were written again, 2,213 readable ones stayed outdated on the node for the 24 s observed. It showed `DISK_SLOW`, a checkpoint failed on the same sector, and so did its next start (1 run).

The attempt ended the retries after 2 s, and refused only the writes of unreadable keys. The node then started again, but 2,147 readable keys still stayed outdated, and its checkpoints still failed.
Its status also alternated between `DISK_ERROR` and `healthy`, while the stalled syncs had kept it impaired, which lets the cluster restore its copies elsewhere (1 run).

**Tests.** `CorruptionTest.intermittentReadErrorsDropNoValue` (random failures, and every second read) and `cachedControlBlockProvesNoBadSector` failed without the fix. The script is `intermittent_read_errors_drop_values.py`.

**Cost.** A real bad sector is read four times as often before its repair: 70 s instead of 21 s at 1 s per failed read. Without direct I/O, one in the log's tail or the index needs a new disk. The independent tester of the fix (a model) confirmed both on real processes.
