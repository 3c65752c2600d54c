# ME-88: A peer that returns stops quorum reads while one other replica is down

Status: open

**Found by** the independent tester of [ME-82](ME-82.md)'s fix (a model), on real processes.

**How it showed.** On 5 nodes, a paused n3 had the latest position of n1. n1 lost its disk and caught up. n4 stopped, and n3 resumed. Reads of the keys of n1 and n4 got `UNAVAILABLE` for all 24 s observed, until n4 returned.
It failed 2 of 2 runs with a snapshot and correct clocks, and 2 of 2 with an empty disk and a slow clock. The build before that fix passes both, and 0.4.0 the second; the first was not run on it.

**Cause.** It is a regression of that fix. By reading, `CatchUp.handleRollback` resets all partitions for any new rollback, also for a higher offset of a known process. n1 then needs n4 as a source, and n4's exclusion needs n1.

**Attempts.** None. The fix of ME-82 stays, because stale quorum reads are worse than refused ones. Resetting only for an unknown process is untried.

**Test.** `late_peer_stops_reads.py --rollback` is expected to fail.
