# ST-18: A replay drops the intact writes after a corrupt frame of the same commit

Status: open (not reached)

**Found by.** The independent storage tester (a model). It was noted by reading, beside ST-2.

**How it showed.** In a store test, one corrupt byte in the fifth of ten writes of a commit in the log tail loses the last five too. The node reports the loss and catches up, so a write is lost only if its other disk is destroyed first.

**Cause.** `SegmentReader` continues at the next commit header after an invalid frame.

**Fix.** None was built. The salvage must run only once a later commit proves that the damaged one was durable, because a torn tail must not look like damage. It must also skip a delta whose value frame is lost,
and a search for the next valid frame needs a bound on its checksum work.

**Tests.** `CorruptionTest.replaysIntactWritesAfterCorruptValueOfTheSameCommit` is the expected failure.
