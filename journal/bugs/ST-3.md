# ST-3: A fast clock turns a lost segment into an expired one

Status: fixed, except as the [known issues](../../docs/known-issues.md) state

**Found by.** The independent storage tester (a model).

**How it showed.** One node lost a segment of live values and started with its clock 1 h fast. Quorum reads through it missed about 890 of 1,000 values, while the cluster was `HEALTHY`.

**Cause.** The guess of ST-1, in the other direction. `Version.merge` then kept the `EXPIRED` copy on a tie with a copy that had the value.

**Fix.** Recovery goes by the removal record of ST-1. Between otherwise equal copies of a version, the one with a payload wins in either order.

The start that upgrades a directory from format 1 or 2 has no removal record to go by, and at first still used the wall clock. Taking every missing segment for lost was not tried: those releases removed expired segments between checkpoints,
so an upgrade that stops all nodes would raise a false `DATA_LOSS`. That start now asks whether the segment had expired while the former process ran. It goes by the file times, which that process's clock set:
a removal modifies the directory, and a running process syncs its log in each watermark round.

A clock that was already fast under the former release made it remove such segments itself, which no later start can tell from an expiry. A copy that resets the file times under a fast clock leaves the same state.
A segment that expires in the minute after the stop, and is then lost, passes for expired if its loss modified the directory after that expiry by the host's clock.

**Tests.** `CorruptionTest.reportsLostSegmentWhenWallClockIsFast` failed before the fix. `KeyStateTest.copyWithPayloadWinsInEitherOrder` covers the merge. `reportsLostSegmentOfFormat2WhenWallClockIsFast` failed before the second fix. Its store now has the file times of a process that stopped before the expiry, and in that form it fails too if recovery goes by the wall clock alone; with the former times, a correct removal leaves the same state. That case remains as the expected failure `…InADirectoryThatWasCopiedUnderAFastClock`.
`fast_clock_hides_lost_segment.py` passes, also with `--upgrade`.

**Cost.** See ST-1. A former process that removed a segment while it could not write its log for a minute causes a needless catch-up.
