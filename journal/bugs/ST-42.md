# ST-42: A burst is refused although the disk has room for it

Status: fixed

**Found by** the independent review of weakened tests (a model). `DiskSpaceTest.reclaimsGarbageThatExceedsTheRoomForValuesBeforeTheDiskIsLow` had been changed to measure the disk between its bursts.

**Cause.** Until the next measurement, each value was charged twice, in case it was copied to a value segment. Writes that outran the measurement were refused at half of the room.

**Fix.** Only a value that is copied is charged twice. The allowance for a write's metadata stays an upper bound.

**Test.** `DiskSpaceTest.burstWithinTheRoomForValuesNeedsNoMeasurement` blocks all measurements, and failed without the fix.

**Cost.** None. Whether this was the untraced refusal of [ST-15](ST-15.md) is not established.
