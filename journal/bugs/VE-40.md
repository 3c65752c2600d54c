# VE-40: A recorded lag delays expiry after an outage of all hosts

Status: redefined by the contract

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. A pair rebooted for 30 s, took writes while cut off and rejoined. After a reboot of all hosts, quorum reads showed the values for 29 s after their TTL.

**Cause.** The lag was subtracted from the present before the outage's offset turned that into wall time. The value's wall expiry time had never lagged.

**Fix.** The lag is added to the value's expiry stamp instead, which still protects a write under slow clocks.
The first form dropped the lag for stamps from before a restore. The independent reviewer of the follow-up fixes (a model) showed that this hid live values, and `restoreShortensNoTtlOfALaggingValue` failed with it.

**Tests.** `LaggingStampTest.laggingValueEndsWithItsTtlAfterAnOutageOfAllHosts` failed without the fix under correct clocks. `clock_stops_change_expiry.py outage-after-lag` passes.

**After a restore,** an earlier stamp may belong to a restored value, so the lag was still added to the wall expiry time. The restore has also measured the difference between stamp and wall time, with clocks that must be correct.
That difference now converts the expiry stamp of an earlier write, without the writer's wall clock. `laggingValueEndsWithItsTtlAfterARestoreAndAnOutage` failed without it. It was not run on real processes.
Such a value now follows the outage's measurement as every other does, also if most clocks are fast ([VE-11](VE-11.md)).

| Tried | Result |
|---|---|
| The expiry stamp without the restore's difference | It hid a live value in `restoreBetweenTwoOutagesShortensNoTtlOfALaggingValue`. |
| The same difference for writes after the restore | It fixed the remainder, and hid a live value in `outageBetweenARestoreAndALaggingWriteShortensNoTtl`. |

**Remainder.** If the latest restore falls between the pair's stop and its write, the value still expires late by its lag. `laggingValueEndsWithItsTtlAfterARestoreDuringTheStopAndAnOutage` is expected to fail.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

A history of offsets replaces the restore's difference. It says which outages preceded a lagging write, so `laggingValueEndsWithItsTtlAfterARestoreDuringTheStopAndAnOutage` passes together with both tests of the table.

**With [one cluster clock](../cluster-clock.md).** A value that an isolated pair wrote is unconfirmed, so a later outage prolongs it.
