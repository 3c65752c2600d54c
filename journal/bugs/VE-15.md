# VE-15: A pause that is hidden from both clocks frees a value early

Status: partly fixed

**Found by** the simulation and a review of the design (a model).

**Cause.** A paused node stays confirmed, and can confirm a restarted one, so neither records that their stamps lag. Separately, a pause between the reads of the two clocks looked like a step of one.

**Fix.** Only the second part: both clocks are read again after a pause of over 50 ms.

**Tried,** for the hidden pause:

| Change | Result |
|---|---|
| A clock needs two confirmed peers, and tracks its writes until then | It fixed one paused and one restarted node. But seed 288 then showed a value 7 s late after one node had twice restarted from an old disk: a false lag from ordinary faults. It was undone. |
| Any jump of a confirmed clock is a lag of its writes since the horizon | It fixed both cases, and 600 seeds of `SUSPENSIONS` passed. It was not kept. By the code, one paused host, which is harmless now, would prolong every value of the seconds before its pause, on all nodes. |
| A TTL counts from when the horizon passes the write | Not built, since nothing would expire while a member is down. |

The first two need a version to name its timeline, as [VE-12](VE-12.md) does.

**Remainder.** A host with a hidden pause and another that has stopped shorten a TTL by the pause, if they acknowledge the write before they hear the others. The oracle still excuses that. Under clock faults a value can still end 4 s early; adding 4 s would make every expiry late.

**Tests.** `ClusterClockTest.pauseBetweenTheTwoClockReadsIsNoSuspension` failed without the fix. `LaggingStampTest.valueOfARestartedNodeAndOneWithAHiddenPauseLastsForItsTtl` and `valueOfTwoNodesWithHiddenPausesLastsForItsTtl` are expected to fail.

**Cost.** One more read of the monotonic clock for each batch.
