# FE-9: A cursor that has read everything expires

Status: fixed

The independent feed tester (a model) found it on real processes, after a slow disk had recovered and after an idle period.

**Cause.** The resolved stamp advanced only when all logs were read to their ends, and a cooled node is not asked. A gap then outlived its log. Separately, a log refused every position in a trimmed block, also the one after its last entry.

**Fix.** The stamp also advances when two complete logs of each partition are read. A log accepts a position after which it has trimmed only empty blocks.

**Tried.** Keeping the last expired block needed no state, but its file would then never be deleted, which `ChangeLogTest.deletesFilesPastTheRetention` forbids.

**Tests.** `ChangeFeedTest.resolvesWritesWhileANodeListsNothing` and `keepsACursorThatHasReadEveryTrimmedEntry` failed without the fix. Both scripts pass. `StandbyTest` had expected this expiry, and now writes an unread key first.

**Cost.** None. A node remembers this in memory and in its last file, so an idle cursor can still expire if two replicas each restart twice, more than the retention apart, between two of its requests.
