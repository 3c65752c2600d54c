# BK-50: `replication wait` succeeds after its host's clock steps back

Status: fixed

**Found by.** An independent tester (a model).

**How it showed.** With the standby paused and a step of 30 s, `wait` exited with 0 while 500 of 500 writes were missing.

**Cause.** It accepted any progress time between its start and the present. A time from before the step entered that range as the clock advanced.

**Fix.** No wall time is compared. Each `wait` has a random id, which the link echoes after a check that it began later, by its monotonic clock.

**Tests.** `CompletenessTest.waitIgnoresProgressFromBeforeBackwardClockStep` has such a progress time. It fails with the comparison of 0.4.0 put back. `wait_succeeds_after_clock_steps_back.py` failed before, and passes.

**Cost.** `wait` needs a running link of this release.
