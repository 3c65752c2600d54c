# ME-37: An original does not rejoin after its recorded clone has stopped

Status: open (not reached)

**Found by** the simulation, with seed 1052003367 of 9c9f14db. It was not shown on real processes.

**How it showed.** A clone was recorded for a paused node, and stopped. The original rebooted, and was still `NOT_JOINED` 60 s later, with all peers running.

**Cause.** The trace points to the data loss check, which refuses the move after a peer's reboot, as documented. The simulator does not expect that. A directed test of this explanation did not show the refusal, so it is unconfirmed.

**Fix.** None was tried.

**Tests.** `ClonedDiskTest.originalRejoinsAfterItsRecordedCloneHasStopped` replays that seed, and is an expected failure.
