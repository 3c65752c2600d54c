# VE-43: A backward step of two hosts revives expired values in `STALE` reads

Status: open (not reached)

**Found by.** The independent tester of the clock fixes (a model).

**How it showed.** After an outage of all five hosts, two returned and hid the values that had expired. Their wall clocks then stepped back by an hour, and `STALE` reads showed 86 of those values again. No quorum read did.
It failed 2 of 2 runs, and one on 0.2.0. The control passed.

**Cause.** Not traced. These reads seem to measure an unconfirmed outage by the current wall clock ([VE-29](VE-29.md)).

**Fix.** None was tried.

**Tests.** `minority_clocks_change_expiry.py pair-steps-backward` is the expected failure.
