# TI-8: A long outage or an empty disk takes over 60 s to converge

Status: open (tried)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** The backlog of a 5-minute outage took 66 s, and an empty node filled at 57 to 85 MB/s.

**Cause.** The time is the backlog divided by the rate. `long_outage_misses_convergence_limit.py` gives one of three 2-core nodes a backlog of 3 million keys of 1 KB.
In two runs it pulled about 40,000 keys/s, where 50,000 are needed, and about 600,000 keys were left at 60 s. The second run was sampled every 7 s:

| Limit | After the first 14 s |
|---|---|
| The returning node's rate limit | None |
| Its cores | 34 to 49% busy |
| Each source's rate limit | 46 to 88 MB/s, for about 20 MB/s of values |
| Its cores | 7 to 14% idle, and 38 to 50% waiting for the disk |

Each pulled key is one random read at its source, and the three nodes shared one disk with other work. By itself, that disk served 65,000 to 74,000 direct reads of 4 KiB per second; here it also took all three nodes' writes and the check's reads.
That suggests that the disk is the limit, but separate disks were not tried.

**Tried.** 48 repair read threads instead of 12 left 1,050,000 keys, in one run without the ahead-of-time cache, so that default is not the limit.
Reading the log once for all partitions would avoid the random reads ([outage-catch-up.md](../outage-catch-up.md)). That redesign for speed was not built.

**Since then.** Sorted runs removed the random reads, but [their merges throttled the sources](../outage-regression.md). With that fixed and [whole blocks shipped](../run-shipping.md), the backlog of JSON reports converged after 39 s, in one run.
The script writes random values, and was not run again.

## Why no fix is possible for an empty disk

A node of the fleet holds 250 GB or more. To get that in 60 s, it would have to receive and store over 4 GB/s, which is 33 Gbit/s.

**Tests.** The script is an expected failure, and so is `OutageLimitsTest.emptyDiskIsRefilledWithinSixtySeconds`, with a rate limit in place of the hardware.
