# ST-36: A full cluster stays full after its large history values are deleted

Status: fixed

**Found by** the independent storage tester (a model).

**How it showed.** Clients deleted 95 MiB of photos per node from full volumes. The files of runs did not shrink, and at most 492 of 1,665 new photos were stored.

**Cause.** `MergePlanner` estimated a run's garbage from its count of dead entries. The photos were 45% of the bytes, but 1.6% of the entries.

**Fix.** `RunGarbageScan` reads a run's key blocks, and sums the stored size of its live values per segment. A scan is due once the deaths since the last one, at the size of the largest value, can have freed 2% of a share or emptied it.
Plans use only measured sizes, which are upper bounds.

Counting dead bytes in the run's row was not built. It changes the format, knows nothing of what 0.4.0 has deleted, and has only a value's uncompressed length.

**Test.** `SortedRunsTest.garbageOfFewLargeValuesIsMeasuredInBytes` failed without the fix, also across a restart. The script is `deletes_of_large_history_free_nothing.py`.

**Cost.** Maintenance reads the keys of runs that lose entries, and again after a start. Sizes that differ widely make scans more frequent. That was not timed.
