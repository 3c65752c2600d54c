# CK-12: Writes fail "always in the first removal" on a busy host

Status: traced; the removal is not the cause, and the product is unchanged

**Found by** the independent review of weakened tests (a model). `node_removal_fails_java_writes.py` had failed 13, 54 and 24 writes, and was kept out of CI without a trace.

**How it showed.** On 4 cores at a load average of about 90, none of 6,600 writes failed. With all processes on one such core, 15 and 14 of 1,000 failed during the first removal's load.
In the first of those runs, 13 failed before the CLI had sent its request, and some were in partitions without the removed node.

**Cause.** The first removal's load is also the first load of six cold JVMs. A variant on that one core wrote for 20 s per phase:

| Phase | Failed writes in four runs | Writes per run |
|---|---|---|
| From the start, with no removal | 2, 7, 4, 9 | 440 to 530 |
| Next, with no removal | 0, 0, 0, 0 | 920 to 1,030 |
| During the first removal | 0, 0, 0, 0 | 890 to 1,030 |

Each failure was the coordinator's `UNAVAILABLE`, within the first six rounds, which took 0.87 to 1.86 s. The rounds under 1.5 s fit `DeadlineMargin`, which ends a request up to 750 ms early after a long pass of the loop, so that its error arrives within 2 s.
The margin itself was not logged. A write without a writer is sent once, so each such timeout reaches the caller.

**Wrong guess.** A race between the removal and its `RoutingNotice`. No failure had that node's refusal.

**Not changed.** Without the margin, errors [miss their 2 s](../fault-tests.md) instead. The script keeps its workload, and stays in `timing`.
