# VE-38: Two slow clocks of five erase an outage of all hosts

Status: fixed

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. The two hosts that started first were an hour slow for a few seconds. Quorum reads then showed 100 of 100 values for 61 s after their TTL.

**Cause.** One agreeing peer sufficed to measure the outage, and the first measurement is kept.

**Fix.** A measurement needs most hosts among a node and its clock sources to agree. Until then, reads count the outage by the present wall time.

**Tests.** `DowntimeTest.outageCountsIfTheTwoHostsThatStartFirstHaveSlowClocks` failed without the fix. `clock_stops_change_expiry.py slow-pair` passes.

**Cost.** While most hosts are down, the outage's length follows later errors of the others' clocks.
