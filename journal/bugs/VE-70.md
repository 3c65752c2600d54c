# VE-70: An old disk made reads show an expired value again

Status: partly fixed

**Found by** the simulation, in seed 943000264 of a build between 31f376f2 and the fix of [VE-68](VE-68.md). Whether 0.4.0 has it was not run.

**How it showed.** Three nodes crashed many times in 15 s. One then rebooted on a disk that was 10 s old. A quorum read showed a value 6 s after its expiry, although an earlier read had hidden it.

**Cause.** The old disk listed unconfirmed writes, and its clock jumped by 10 s. The other nodes no longer knew that timeline, and the horizon had not passed the copy. The jump therefore counted as a lag of those writes.

**Fix.** A peer's clock is not ahead of the timelines of its own unconfirmed writes, however often it has stopped. A node that has left such a timeline records no lag for it when it jumps to that peer.
No message changes. A pair that a hypervisor paused, and whose nodes both reboot before they rejoin, is now within its [documented limit](../../docs/time.md#limits) after two reboots of the peer as after one.

**What remains.** A peer names only its oldest and its latest such timeline. A list of all needs a new field in the trailer of every frame, and was not built. The seed was not replayed, because its build is gone. A late expiry is the safe error, since the same disk could hold writes that really lag.

**Test.** `LaggingStampTest.oldDiskWithUnconfirmedWritesRevivesNoExpiredValue` failed without the fix. It needs two reboots of the other nodes; with fewer, no lag is recorded.
`oldDiskWithWritesOfAMiddleTimelineRevivesNoExpiredValue` is expected to fail.
