# ST-37: A segment whose history is all deleted is not removed

Status: fixed

**Found by** the independent storage tester (a model).

**How it showed.** Clients deleted the first of two merged batches of history. 15 checkpoint intervals later, its 46 MiB were still on every disk, readable in clear.

**Cause.** A key merge leaves a run with values in several segments. The run kept all of them until its last entry died.

**Fix.** The scan of [ST-36](ST-36.md) finds a segment without a live value. Its runs' keys are then rewritten, whatever the amount of garbage, and the next checkpoint removes it.

**Test.** `SortedRunsTest.segmentOfMergedRunIsRemovedWithItsLastLiveValue` failed without the fix. The script is `deleted_history_segment_is_never_removed.py`.

**Cost.** One rewrite of those runs' keys for each such event. It is maintenance, so a checkpoint that precedes it still leaves the file.
