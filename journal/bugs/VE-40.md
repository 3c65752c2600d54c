# VE-40: A recorded lag delays expiry after an outage of all hosts

Status: fixed

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. A pair rebooted for 30 s, took writes while cut off and rejoined. After a reboot of all hosts, quorum reads showed the values for 29 s after their TTL.

**Cause.** The lag was subtracted from the present before the outage's offset turned that into wall time. The value's wall expiry time had never lagged.

**Fix.** The lag is added to the value's expiry stamp instead, which still protects a write under slow clocks.

**Tests.** `LaggingStampTest.laggingValueEndsWithItsTtlAfterAnOutageOfAllHosts` failed without the fix under correct clocks. `clock_stops_change_expiry.py outage-after-lag` passes.

**Cost.** None.
