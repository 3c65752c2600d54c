# ST-5: After large refused writes, no node can start again

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** 400 writes of 1 MiB got `SUPERSEDED`. After a clean stop, all three nodes ran out of heap in every replay.

**Cause.** A write is logged before its lookup. The replay kept each refusable delta, with its staged value, until the end of the log.

**Fix.** The replay keeps only the addresses, and reads a delta again if no refusal follows. Dropping a delta at its refusal alone would have left those of restarted sequences unbounded.

**Tests.** `ReplayHeapTest` replays 64 MiB on a heap of 24 MiB, and failed with `OutOfMemoryError` before the fix. `replay_exhausts_heap.py` passes. Three directories on which 0.2.0 had failed started, with 400 of 400 keys correct.

**Cost.** One more disk read for each deferred delta that was not refused.
