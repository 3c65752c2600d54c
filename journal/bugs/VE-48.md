# VE-48: A process that is paused at its reboot records a false lag

Status: fixed

**Found by** the simulation, with seed 53038081 of f05c575e.

**How it showed.** Two of three nodes rebooted, and one process was paused for 12 s from its start. A value with a TTL of 10 s was then shown 7 s late. It was not shown on real processes.

**Cause.** The paused node read a queued frame of the other unconfirmed node, and so tracked the queued writes that followed. Its jumps to the present became their lag.
The guard of [VE-34](VE-34.md) against queued writes applies only after a forward step of the wall clock.

**Fix.** None was tried. Applying that guard after a start is left to try.

**Tests.** `LaggingStampTest.pauseAtARebootProlongsNoValue` replays that seed, and is an expected failure. Any change to the code can change what a seed does.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

The guard against queued writes now applies after a start too. `pauseAtARebootProlongsNoValue` is a directed test, which recorded a lag on all five nodes without the fix.
