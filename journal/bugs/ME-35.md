# ME-35: A large read's second round accepts the reply of an unrecorded process

Status: fixed

**Found by** the fixer of [ST-26](ST-26.md) (a model), by reading.

**How it showed.** In the simulator, a member handled a `LIVE_READ_REPLY` from a clone at an unrecorded address. No wrong answer was reproduced.

**Cause.** `AddressGuard` dropped only `READ_REPLY`. The second round of a read has its own message, which also counts for the quorum.

**Fix.** The guard drops both.

**Test.** `ClonedDiskTest.replyOfCloneToLiveReadIsDropped` failed without the fix.

**Cost.** None.
