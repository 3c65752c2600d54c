# VE-10: Past 256 writers, a retry revives a deleted value

Status: open (not reached)

**Found by** a review of the journal, and shown by the independent history tester (models). The tester of the fixes (a model) showed that a recent writer's older marker is dropped too, so that its retry returns once its later write is forgotten.

**Cause.** A floor keeps only a time. A forgotten writer's retry has a new stamp and equals a new writer's first write, which must be kept. No state of bounded size can tell them apart for an unbounded number of writers.

**Designs.** None was built.

| Design | Obstacle |
|---|---|
| Never raise the writer floor | A key with one writer id for each connection grows until it refuses new writers for ever. |
| Keep old markers in rows of their own | This would work. Repair, handoff, transfer, backup and range reads must carry those rows, and each merge of an unknown writer needs another lookup. |
| Give a recent writer's old marker a later time in the context | An old context could then bring it back above a floor, which is [VE-3](VE-3.md). |

**Tests.** `retry_revives_deleted_value.py` and `floor_drops_marker_of_recent_writer.py` are expected to fail, and do.
