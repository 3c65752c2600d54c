# VE-22: An uncounted outage lifts the sibling limit

Status: open

**Found by.** the independent history tester (a model).

**How it showed.** With `ttl.count_downtime=false`, all processes of 0.2.0 stopped for longer than the TTL. A key with 64 visible siblings then accepted 64 more.

**Cause.** `LimitRule` counts no value that wall time has expired, and the store does not know the setting.

**Fix.** Not tried. Since [VE-11](VE-11.md), a process restart counts its downtime, and the tester's script twice found the first values gone. A reboot of all hosts should still show it; that was not run on real processes.

**Tests.** `WriteRuleTest.siblingLimitCountsValuesThatReadsShowAfterUncountedDowntime` is expected to fail.
