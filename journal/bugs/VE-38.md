# VE-38: Two slow clocks of five erase an outage of all hosts

Status: open (tried)

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. The two hosts that started first were an hour slow for a few seconds. Quorum reads then showed 100 of 100 values for 61 s after their TTL.

**Cause.** One agreeing peer sufficed to measure the outage, and the first measurement is kept.

**Tried.** A measurement that needs most hosts to agree passed the test and the script. It was undone, because the independent reviewer of the follow-up fixes (a model) showed two worse effects on real processes.
The slow pair's own writes were charged with the outage, so quorum reads missed 100 of 100 live values. And while most hosts were down, a later forward step hid all values from `STALE` reads.
Keeping the pair's measurement for its own writes, and the majority's for the rest, is left to try.

**Tests.** `DowntimeTest.outageCountsIfTheTwoHostsThatStartFirstHaveSlowClocks` and `clock_stops_change_expiry.py slow-pair` are expected to fail. `outageShortensNoTtlOfTheTwoHostsThatStartFirstWithSlowClocks` failed with the attempt.
