# ST-3: A fast clock turns a lost segment into an expired one

Status: partly fixed

**Found by.** The independent storage tester (a model).

**How it showed.** One node lost a segment of live values and started with its clock 1 h fast. Quorum reads through it missed about 890 of 1,000 values, while the cluster was `HEALTHY`.

**Cause.** The guess of ST-1, in the other direction. `Version.merge` then kept the `EXPIRED` copy on a tie with a copy that had the value.

**Fix.** Recovery goes by the removal record of ST-1. Between otherwise equal copies of a version, the one with a payload wins in either order.

The start that upgrades a directory from format 1 or 2 has no removal record to go by. A segment that is lost at exactly that start, on a host with a fast clock, still passes for expired. docs/upgrade.md asks for correct clocks.
`CorruptionTest.reportsLostSegmentOfFormat2WhenWallClockIsFast` is the expected failure. Taking every missing segment for lost was not tried: those releases removed expired segments between checkpoints, so an upgrade that stops all nodes would raise a false `DATA_LOSS`.

**Tests.** `CorruptionTest.reportsLostSegmentWhenWallClockIsFast` failed before the fix. `KeyStateTest.copyWithPayloadWinsInEitherOrder` covers the merge. `fast_clock_hides_lost_segment.py` passes.

**Cost.** See ST-1.
