# TI-8: A long outage or an empty disk takes over 60 s to converge

Status: open (not reached)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** The backlog of a 5-minute outage took 66 s, and an empty node filled at 57 to 85 MB/s.

**Cause.** The time is the backlog divided by the rate. For 250 GB in 60 s, a node would have to receive over 4 GB/s.

**Fix.** None is possible for an empty disk of that size. The 5-minute outage was not measured again after [TI-1](TI-1.md).

**Tests.** `OutageLimitsTest.emptyDiskIsRefilledWithinSixtySeconds` is the expected failure, with a rate limit in place of the hardware.
