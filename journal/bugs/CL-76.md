# CL-76: A coordinator that resumes sends a write after its deadline

Status: fixed

**Found by.** The independent clients tester (a model), by reading.

**How it showed.** In the simulation, a coordinator was paused for 3 s just before a reply reached it. It then sent the write to all three replicas, in two cases:

- The reply confirmed the dot of a write without a writer. That write has its stamp from before the pause.
- The reply refused a lagging stamp. That write got a new stamp, whatever the length of the pause.

The tester's 14 pauses of real processes did not show it.

**Cause.** Only the timer and `advance` checked the deadline, and a resumed loop can handle a reply first.

**Fix.** Invariant: no stamp is sent for the first time after the write's deadline. `acceptDelta`, `start` and `restampWrite` end an overdue write as the timer would.

**Tests.** Both cases of `PausedCoordinatorTest` failed without the fix. A third, `sendsNoWriteWhoseSequenceCheckPassesAfterItsDeadline`, fails without the check in `start`.

**Cost.** One comparison per write.
