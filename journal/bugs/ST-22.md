# ST-22: The scrub never checks an open segment

Status: fixed

**Found by.** The independent history tester (a model).

**How it showed.** On a quiet cluster, the same 100 values were damaged on one node, and 70 s later on a second. Status stayed `HEALTHY`, and all were lost with the third disk. Damage that the scrub did find was never logged.

**Cause.** The scrub listed only the segments that could be reclaimed, and a log segment closes only when it is full.

**Fix.** The scrub verifies the checkpointed part of every segment. A sweep logs its segments and closes those that are open, so that they can be freed and take no more values.

**Tests.** `CorruptionTest.scrubFindsCorruptValueInOpenSegmentAndClosesIt` failed before the fix. The script is `scrub_skips_open_segment.py`.

**Cost.** A node with less than one segment of data now also reads 1 MiB/s for the scrub.
