# TI-4: Status calls a slow disk healthy

Status: fixed

**Found by.** The independent liveness tester (a model). The dashboard tester found the second form.

**How it showed.** 69 of 80 status samples showed a node with a slow disk as healthy once it was far behind. With 2 of 4 disks slow, the cluster was `HEALTHY` at a p99 of 204 ms.

**Cause.** The reason `FAR_BEHIND` replaced `SLOW`, and lifted the limit of repair. Slowness was judged against the median only.

**Fix.** That reason is gone ([TI-1](TI-1.md)), and a cooled node keeps its rate limit. For status, a disk is also slow if its fastest writes take 3 times the mean of its fastest peer. The cool-down still goes by the median.
If all disks are equally slow, none is named.

**Tests.** `FarBehindTest.isReportedAsSlowWhileItsDiskIs` and `SlowDisksTest.reportsEachDiskOfASlowMajority` failed before the fix. The script is `slow_disk_missing_from_status.py`.

**Cost.** A cluster that mixes disks of over 15 ms with disks 3 times as fast always reports `DISK_SLOW`, unless `cool_down.slow_latency_ms` is raised.
