# VE-38: Two slow clocks of five erase an outage of all hosts

Status: documented limit

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. The two hosts that started first were an hour slow for a few seconds. Quorum reads then showed 100 of 100 values for 61 s after their TTL.

**Cause.** One agreeing peer sufficed to measure the outage, and the first measurement is kept.

**Tried.** A measurement that needs most hosts to agree passed the test and the script. It was undone, because the independent reviewer of the follow-up fixes (a model) showed two worse effects on real processes.
The slow pair's own writes were charged with the outage, so quorum reads missed 100 of 100 live values. And while most hosts were down, a later forward step hid all values from `STALE` reads.

A prototype then kept the pair's measurement for writes with the lag mark, and the majority's for the rest. It passed this bug's test and that of the pair's own writes.
Of the 33 cases of `DowntimeTest` it failed only `fastClocksOfTheHostsThatStartLaterHideNoValue`, where it hid a live value that is shown now. It was not kept.

## Why no fix is possible

In one history all hosts are down for an hour, the first two start an hour slow, and they are then set to the others' time. In the other all reboot at once, the last three start an hour fast, and the two are then set to that time.
Every disk and clock is equal, and a TTL of a minute has ended in the first only. The second needs more wrong clocks, but any fix hides its live values, and so widens [VE-11](VE-11.md).

**Tests.** `DowntimeTest.outageCountsIfTheTwoHostsThatStartFirstHaveSlowClocks` and `clock_stops_change_expiry.py slow-pair` are expected to fail. `outageShortensNoTtlOfTheTwoHostsThatStartFirstWithSlowClocks` failed with the attempt.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

This is a limit, by the proof above. Hiding by each copy's age passed its test, and failed `fastClocksOfTheHostsThatStartLaterHideNoValue`, as the proof predicts. `outageHidesNoValueIfTheTwoHostsThatStartFirstHaveSlowClocks` checks the safe side.
