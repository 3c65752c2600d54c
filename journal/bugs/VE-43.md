# VE-43: A backward step of two hosts revives expired values in `STALE` reads

Status: documented limit

**Found by.** The independent tester of the clock fixes (a model).

**How it showed.** After an outage of all five hosts, two returned and hid the values that had expired. Their wall clocks then stepped back by an hour, and `STALE` reads showed 86 of those values again. No quorum read did.
It failed 2 of 2 runs, and one on 0.2.0. The control passed.

**Cause.** Only wall clocks have measured the outage, so it hides a value only while wall time is past the value's expiry. That rule brings live values back when clocks that were fast at the reboot are corrected ([VE-11](VE-11.md)).
By the code it holds for quorum reads too, if most running hosts are set back. The first guess, that the outage was measured again, was wrong.

**Tried.** An outage kept hiding its values after a step to a wall time behind the stamp clock, which looks certainly slow. That passed this bug's test. But the stamp clock starts from wall time, so it is ahead in a cluster that was formed under fast clocks.
There the change hid a live value under correct clocks, and `DowntimeTest.correctionOfClocksThatWereAlwaysFastShowsTheLiveValue` failed. It was not kept.

## Why no fix is possible

In one history the clocks are correct, all hosts are down for a minute, and the clocks are then set back by an hour. In the other they have always been 59 minutes fast, gain a minute in an immediate reboot, and are then corrected.
Every disk and clock is equal, and a TTL of a minute has ended in the first only. Weir answers for the second, where a miss or a refusal would outlast the clock fault.

**Tests.** `DowntimeTest.backwardStepRevivesNoValueThatExpiredInAnOutage` and `minority_clocks_change_expiry.py pair-steps-backward` are expected to fail.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

This is a limit, by the proof above. Its test is `backwardStepShowsAValueThatOnlyAnOutageHadHidden`.

**Fixed for values since the clock's last jump.** [The stamp clock is a measured age](../cluster-clock.md#the-stamp-clock-as-a-measured-age) until it jumps. The two expected failures of `DowntimeTest` pass, and `backwardStepProlongsNoValueWhileAMemberIsDown` is new.
An older value stays a limit: an outage and a backward step leave the same state as fast wall clocks at a reboot and their correction.
