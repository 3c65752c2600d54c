# VE-90: A write fails if a holder's horizon floor rises during its restart check

Status: fixed

**In 0.5.0.** The restart check is deleted: `CatchUpFloorTest.writeSucceedsIfTheFloorRisesDuringIt` passes. See [the merge rule](../merge-rule.md).

**Found by** the simulator, in seed 1200016369 at f1333747.

**How it showed.** Two isolated nodes had lagging clocks, and one of them was catching up. They were reconnected 16 ms after a write with a `WRITER` had started. The write got `UNAVAILABLE` with one copy, although both were healthy.

**Cause.** An owner that is catching up waits up to 50 ms for its `RestartCheck` ([VE-9](VE-9.md)). Meanwhile it adopted a horizon floor 4 s above the write's horizon.
`WriteService.checkAndStoreWrite` then answers `NOT_ADMITTED` without its stamp state. The coordinator restamps only for a reply with that state, so it waited for the unreachable holders until the deadline.

**Fix left to try.** None was tried. The refusal after the check carries the stamp state, like the one before the check.

**Test.** `RestartCheckFloorTest.writeSucceedsIfTheFloorRisesDuringTheRestartCheck` is expected to fail. The write succeeds if the floor rises before it starts. It has not run on real processes.
