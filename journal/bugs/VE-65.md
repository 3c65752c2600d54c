# VE-65: The context of a read under fast clocks removed a value that the read had not shown

Status: fixed

**Found by** the simulation, in seed 9101275 of 1a88c9ea. By reading, 0.4.0 has it too.

**How it showed.** An isolated node held the only copy of an unacknowledged write with a TTL, whose context had seen a value with `OK`. Its wall clock stepped forward, and a `STALE` read there returned nothing.
A write with that read's context removed the `OK` value from the replicas. One disk then held the only successor, and no client had seen it.

**Cause.** A context left out a hidden value, but kept the entries that this value's context had brought. That is right once the value has expired, because an expired value does not bring back what it replaced.
It is a loss, and no gap in the oracle, while the value is live.

**Fix.** If only wall time hides a value that the watermark has not passed, the context covers just the versions that the read shows. A vector does not say which write added an entry, so all others are left out.

**Wrong at first.** The rule also applied to the time of the unit tests, which has no stamp clock. `FloorModelTest` failed, because its imitation of 0.2.0 covers values by a floor.

**Test.** `ClusterMonotonicClockTest.contextOfAReadUnderFastClocksRemovesNoValueThatOnlyAHiddenWriteReplaced` failed without the fix. The seed passes on 1a88c9ea with the fix applied.

**Cost.** Such a context raises no floor, and does not cover what a visible value had replaced. That lasts until the stamp clock or the watermark passes the hidden value.
