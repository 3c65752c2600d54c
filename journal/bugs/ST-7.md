# ST-7: Expired values exhaust the heap in reads and repair

Status: fixed

**Found by.** The independent testers of versions and storage (models).

**How it showed.** One read or one catch-up of a key with 400 expired values of 1 MiB ended two of three nodes.

**Cause.** The store loaded every value whose segment still existed, and the sibling limit counts only live ones.

**Fix.** No path loads a value that has expired on both clocks. A read above its first allowance of at most 1 MiB also skips the values that its coordinator will hide ([value-budget.md](../value-budget.md)).

**Tests.** `ValueLoadTest.loadsNoExpiredValueOfSegmentThatStillExists` and `LargeKeyTest.readLoadsNoValueThatItHides` fail with the fix disabled. `read_of_expired_values_stops_replicas.py` passes, also with `--repair`.

**Cost.** Two messages in peer protocol 5.
