# VE-40: A recorded lag delays expiry after an outage of all hosts

Status: partly fixed

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. A pair rebooted for 30 s, took writes while cut off and rejoined. After a reboot of all hosts, quorum reads showed the values for 29 s after their TTL.

**Cause.** The lag was subtracted from the present before the outage's offset turned that into wall time. The value's wall expiry time had never lagged.

**Fix.** The lag is added to the value's expiry stamp instead, which still protects a write under slow clocks.
The first form dropped the lag for stamps from before a restore. The independent reviewer of the follow-up fixes (a model) showed that this hid live values, and `restoreShortensNoTtlOfALaggingValue` failed with it.

**Tests.** `LaggingStampTest.laggingValueEndsWithItsTtlAfterAnOutageOfAllHosts` failed without the fix under correct clocks. `clock_stops_change_expiry.py outage-after-lag` passes.

**Remainder.** If a restore also falls between the write and the outage, the value still expires late by its lag. `laggingValueEndsWithItsTtlAfterARestoreAndAnOutage` is expected to fail.
