# ST-20: A data path that is briefly unavailable drops intact keys

Status: fixed

**Found by.** The independent history tester (a model).

**How it showed.** The parent of three nodes' directories was renamed for 5 s while clients read. 1,327 of 4,000 keys were gone from all replicas.

**Cause.** Segments were opened by path at their first read, and a missing file counted as corruption.

**Fix.** Invariant: a running node never needs a path to read a segment. The start opens them all, and only the start decides that one is missing. If the directory stays away, the node stops (ST-4).

**Tests.** `CorruptionTest.dropsNothingWhileThePathOfTheSegmentsIsUnavailable` failed before the fix. The script is `unavailable_directory_drops_keys.py`.

**Cost.** One file descriptor per segment from the start, about 4,000 at 250 GB. A scrub pass already reached that count.
