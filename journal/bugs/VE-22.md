# VE-22: An uncounted outage lifts the sibling limit

Status: fixed

**Found by.** the independent history tester (a model).

**How it showed.** With `ttl.count_downtime=false`, all processes of 0.2.0 stopped for longer than the TTL. A key with 64 visible siblings then accepted 64 more.

**Cause.** `LimitRule` counted no value that wall time had expired, and the store did not know the setting.

**Fix.** The store gets the node's read time once a second. Invariant: the limit counts exactly the values that a read at the write's times shows.

**Tests.** `WriteRuleTest.siblingLimitCountsValuesThatReadsShowAfterUncountedDowntime` and `DowntimeTest.siblingLimitCountsWhatReadsShowAfterAnOutage` failed without the fix. It was not run on real processes.

**Cost.** None.
