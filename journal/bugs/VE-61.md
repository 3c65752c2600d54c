# VE-61: With a member down, an earlier outage shortens the TTL of a later write

Status: fixed

**Found by.** The audit of the documented limits (a model). It was a remainder of [VE-11](VE-11.md), which a simulator test asserted.

**How it showed.** A value was written under slow wall clocks between two outages, while a member was down. Reads hid it early, by the first outage.

**Cause.** An outage entered the history of offsets only when all members had returned. The second stop discarded its measurement, so the write was dated before it.

**Fix.** Invariant: a measured outage dates the later writes, also if a further reboot or kernel suspension precedes its confirmation. `DowntimeTracker` adds it to the history then.

**Rejected by reasoning.** Undoing the entry when the clock jumps: clocks also jump between rebooted nodes, and the value would be hidden early again.

**Tests.** Both cases of `DowntimeTest.secondOutageHidesNoWriteUnderSlowClocksWhileAMemberIsDown` failed before. It replaces the test that asserted the early hiding. 250 seeds each of `WRONG_DOWNTIMES`, `LAGGING_CLOCKS`, `SUSPENSIONS` and `EXCLUSIONS` passed. No script shows the case on real processes.

**Cost.** If isolated nodes reboot twice while another keeps running, the entry is wrong. The values written from then until the next outage of all nodes can last longer, by at most their first stop or that outage.

**Not changed.** Under clock faults a value can still be hidden 4 s early, the tolerance with which nodes compare stamp clocks. Adding it to every expiry that wall time does not confirm was not tried.
