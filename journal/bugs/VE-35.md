# VE-35: An outage does not count if the hosts that stopped first start first

Status: fixed

**Found by** a fixer (a model), by reading, while restoring a rule of the oracle. It is a regression of a fix of [VE-11](VE-11.md), and was never released.

**How it showed.** Two of five hosts stopped 25 s before the others, and started 30 s before them. With correct clocks, quorum reads then showed 100 of 100 values 17 s after their expiry.

**Cause.** An outage covered the stamps up to 15 s after its first measurement. The pair measured it on clocks that had stopped early, and the others adopted that measurement, so their last writes were not covered.
The same margin covered the first writes after an outage. If wall clocks were slow then, such a value lost the outage's length for good; 0.2.0 has that margin too.

**Fix.** Invariant: the outage covers every stamp that a rebooted node held at its start. Each node takes that bound from its store, and the highest one wins. The first measurement gives only the length.
A peer of 0.2.0 reports no bound, so it keeps the margin.

**Tests.** `DowntimeTest.outageCountsIfTheHostsThatStoppedFirstStartFirst` failed without the fix, as did a longer form of `outageShortensNoTtlOfALaterWriteUnderSlowClocks`.
`clock_stops_change_expiry.py staggered-outage` passes on 0.2.0, failed on 12e41727, and passes. `slow-clocks-after-outage` missed 100 of 100 values on 12e41727, and passes.

**Cost.** 8 bytes in the clock's frames, and one number in its file.
