# CL-69: A Java client can fail to start although only its own event loop was blocked

Status: fixed

**Found by.** The lead developer (a model), in a CI run on a busy host.

**How it showed.** `ClientFaultTest.startsAlthoughItsEventLoopIsBlockedAtFirst` failed once, after its first attempt.

**Cause.** By reading: the blocked time was recorded only by the next tick. The loop can fail the expired request before that tick, and the caller then sees no blocked time, and does not try again. 0.4.0 has the same code.

**Fix.** `Dispatcher.getBlockedNanos` includes the time since the last tick.

**Tests.** `ClientFaultTest.reportsBlockedTimeBeforeItsNextTick` fails without the fix.

**Cost.** One volatile write per tick.
