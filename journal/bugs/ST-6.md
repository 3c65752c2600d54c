# ST-6: Reads of a key with 64 values of 1 MiB stop its replicas

Status: fixed

**Found by.** The independent testers of clients, guards and storage (models).

**How it showed.** One concurrent `KV.GET` on each of 7 nodes ended two or three replicas with `OutOfMemoryError`.

**Cause.** Each coordinator limited its own reads. A replica loaded the key for all of them at once, and held each value twice.

**Fix.** Every load reserves its bytes first ([value-budget.md](../value-budget.md)). A frame is released once its value is verified, and a coordinator keeps one copy of each value.

The first version of the fix sent read repairs of states whose hidden values were not loaded, which could stop a node. Seeds 190 and 192 of the simulator showed it, and such a read now sends none.

**Tests.** `ValueLoadTest.stalledDiskRefusesReadsBeyondTheBudgetAndLeavesRoomForRepair` and `LargeKeyTest.refusesLargeReadWhileUnsentResultsFillTheBudget` fail with the budget disabled. `LargeKeyTest.sendsNoReadRepairOfStateWithHiddenValue` failed before its fix. `large_key_reads_crash_replicas.py` passes. On a host with a load of twice its cores, about half of its 210 reads got `UNAVAILABLE`.

**Cost.** A replica refuses a large read while another fills its share. A lone read of 40 MiB also got `UNAVAILABLE` on that host, in 2 of 10 attempts. Nothing was timed on an idle host.
