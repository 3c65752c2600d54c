# ST-39: A running flush loses its disk space to other writes

Status: fixed

**Found by** the independent design review (a model), by reading. Two runs on real processes showed no refused write.

**Cause.** A flush was charged once, and the next measurement dropped that charge. Clients could then take the space that it still needed.

**Fix.** Every measurement keeps room for the flush's values, less what it has synced, as for a merge.

**Test.** `RunFaultTest.runningFlushKeepsItsDiskSpace` failed without the fix.

**Cost.** The room is the uncompressed size, so a disk can count as low slightly earlier during a flush.
