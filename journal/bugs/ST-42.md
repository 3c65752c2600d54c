# ST-42: A burst is refused although the disk has room for it

Status: partly fixed

**Found by** the independent review of weakened tests (a model). `DiskSpaceTest.reclaimsGarbageThatExceedsTheRoomForValuesBeforeTheDiskIsLow` had been changed to measure the disk between its bursts.

**Cause.** Until the next measurement, each value was charged twice, in case it was copied to a value segment. Writes that outran the measurement were refused at half of the room.

**Fix.** Only a value that is copied is charged twice. The allowance for a write's metadata stays an upper bound.

**Test.** `DiskSpaceTest.burstWithinTheRoomForValuesNeedsNoMeasurement` blocks all measurements, and failed without the fix.

**What remains.** A second reviewer (a model) blocked all measurements during the original bursts. A put of 1,000 bytes is charged about 1,530, and a delete about 400.
The room of 14.9 MB ends after about 13,000 of the 20,000 writes, which all fit if the disk is measured. `burstsOfSmallWritesNeedNoMeasurement` is the expected failure.
With the measurements unblocked, the original test passed 10 of 10 runs, but it still races them and was not restored. Blocking them only during its puts failed 1 of 3 runs.
A smaller charge must stay an upper bound, or admitted writes could fill the disk. The bursts append 11.9 MB to the log, and their checkpoint is reserved twice at 1.3 MB.
Even an exact charge for the log would therefore leave 3% of the room, and the allowance also covers the index and the change log. None was built.

**Cost.** None. Whether this was the untraced refusal of [ST-15](ST-15.md) is not established.
