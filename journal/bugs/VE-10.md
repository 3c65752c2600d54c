# VE-10: Past 256 writers, a retry revives a deleted value

Status: partly fixed

**In 0.5.0.** Both rows stay open. [The merge rule](../merge-rule.md#ve-10) lists the designs that were considered.

**In 0.4.0.** The floors of 0.2.0 are a documented limit, by the proof below. `KeyStateTest.retryBelowALegacyFloorCountsAsAFirstWrite` and `replicaThatDroppedARestartBeforeALegacyFloorRemovesItNowhereAndRegainsIt` replace their two expected failures, and show that the value stays.

## Up to 0.3.0

**Found by** a review of the journal, and shown by the independent history tester (models). The tester of the fixes (a model) showed that a recent writer's older marker was dropped too.

**Cause.** A context replaced the markers of all but 256 writers by a writer floor, which keeps only a time. A forgotten writer's retry has a new stamp and equals a new writer's first write.
The floor also made merges depend on their order ([VE-3](VE-3.md)), and lost restored values ([BK-13](BK-13.md), [BK-14](BK-14.md)).

**Fix.** Invariant: a marker ends only at its bound. No context raises a writer floor. A key refuses a new writer at 16,384 markers, and keeps as many again for known writers and deletes.
A context must still fit an HTTP header, so it omits the replaced markers of all but 256 writers, which the replicas keep.

| Rejected by reasoning | Reason |
|---|---|
| Old markers in rows of their own | Repair, handoff, transfer, backup and range reads must carry them, and a merge would depend on a second lookup. |
| All markers in the context | About 400 writers exceed the 16 KiB of HTTP headers. |

## Why no fix is possible

This concerns the floors that 0.2.0 made. A retry of a write that such a floor dropped, and the same request from a writer that never wrote, meet the same state and need different answers.
Merges with such a floor also stay as [VE-3](VE-3.md) describes. For the same reason, no bounded state can both accept every new writer and recognize every retry.

**Tests.** `KeyStateTest.chainThroughEverNewWritersRecognizesEveryRetryAndHasABoundedContext` and `WriteRuleTest.markerLimitRefusesOnlyNewWritersAndForgetsNoWrite` fail without the fix.
`retry_revives_deleted_value.py` and `floor_drops_marker_of_recent_writer.py` pass. The simulator's oracle no longer excuses floors, and passed 2,700 new seeds with tiny limits.
`retryBelowALegacyFloorStaysReplaced` and `mergeIsAssociativeWithALegacyFloor` are expected to fail.

`FloorModelTest` now demands associativity of versions, markers, floors and covered writes with no redelivery, and passed 25,000 new seeds, also with its old assertions for the contexts of 0.2.0.
Equality of whole vectors failed at seed 254: the order decides whether a range repeats counters that the generated floor covers anyway.

**Cost.** A program with a new writer id for each connection now gets `SIBLINGS` after 16,384 of them on one key. That key's write rate falls to 24 a second before then, and [VE-31](VE-31.md) was a bug of this fix.
By reading, a delete does not cover an omitted value whose replacement is on no quorum yet, so that value can show until the replacement arrives. No format changes.

**The omitted value, in 0.4.1.** A quorum read now omits last the writers of which one copy still holds a version, and then those in which its copies differ. Any other writer's replacement is on a quorum.
`ManyWritersTest` failed without that, for point reads and ranges. A `STALE` read, and copies that differ in over 256 writers, still omit by age (`KeyStateTest.contextOfManyWritersCovers…`).
Writing only the omitted markers back was rejected by reasoning: they would remove a value whose replacement is on one disk.

**Omitting only the writers on which two copies agree** was built. It passed that test, and failed the one that bounds a context. With writer ids of 14 bytes:

| Writers | Token |
|---|---|
| 256 | 11,620 bytes |
| 512 | 23,226 bytes, which no HTTP write can send |
| 4,000 | 181,348 bytes |
| 4,200 | Over 4,096 entries, so it covers no replaced value at all |

No bounded token fixes a `STALE` read. Another replica may hold the value of any of 16,384 replaced writers, or one of a writer that the read never saw, which must stay. The token must tell the two sets apart, and 16 KiB has 8 bits for each writer.
A time cannot do that above the watermark. A quorum read could instead wait for its read repair, which it already sends before its answer. That was not built.

**The marker limit is a known issue.** It breaks the promise that a key accepts writes again after collection or a write with its context, as an independent review of the promises (a model) found.
By the proof above, a bounded key must break that promise or revive a deleted value, and a refusal loses nothing. Markers outside the key's state could keep both, and were not built.
`WriteRuleTest.keyAtTheMarkerLimitAcceptsANewWriterWithItsCurrentContext` is expected to fail, and gets `TOO_MUCH_METADATA`.
