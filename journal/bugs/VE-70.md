# VE-70: An old disk made reads show an expired value again

Status: fixed

**Found by** the simulation, in seed 943000264 of a build between 31f376f2 and the fix of [VE-68](VE-68.md). Whether 0.4.0 has it was not run.

**How it showed.** Three nodes crashed many times in 15 s. One then rebooted on a disk that was 10 s old. A quorum read showed a value 6 s after its expiry, although an earlier read had hidden it.

**Cause.** The old disk listed unconfirmed writes, and its clock jumped by 10 s. The other nodes no longer knew that timeline, and the horizon had not passed the copy. The jump therefore counted as a lag of those writes.

**Fix.** A peer's clock is not ahead of the timelines of its own unconfirmed writes, however often it has stopped. A node that has left such a timeline records no lag for it when it jumps to that peer.
No message changes. A pair that a hypervisor paused, and whose nodes both reboot before they rejoin, is now within its [documented limit](../../docs/time.md#limits) after two reboots of the peer as after one.

**The first fix was incomplete.** A peer named only its oldest and its latest such timeline. It now saves the 16 latest of the others too, and lists them at the end of each frame's trailer, once every member runs 0.4.1.
That costs up to 137 bytes a frame, only while a clock is unconfirmed and has writes of several timelines.

**What remains.** A frame cannot list all timelines, and the first frame that the old disk gets causes its jump. A reboot of three nodes added one to three: a test with 16 reboots dropped the disk's timeline in the 13th.
A timeline's id does not show whether a clock descends from it, so no shorter form exists. A late expiry is the safe error, since the same disk could hold writes that really lag.

**The seed** cannot be replayed, because its build is gone. Of 31f376f2 and the 18 commits up to fdc76241 that change the core or the simulator, it passes on 16, all without the fix. On the three others a node failed to decode a message after 117 ms, which was not traced.

**Tests.** `LaggingStampTest.oldDiskWithUnconfirmedWritesRevivesNoExpiredValue` failed without the first fix. It needs two reboots of the other nodes; with fewer, no lag is recorded.
`oldDiskWithWritesOfAMiddleTimelineRevivesNoExpiredValue` failed without the second. `oldDiskOfAnUnlistedTimelineRevivesNoExpiredValue` is expected to fail.

**Review of the documented limit.** A reviewer (a model) that did not write it compared `docs/time.md` with that of 0.4.0. **No promise was narrowed**: the row for a hypervisor's pause is unchanged, and another row of early hiding is gone.
The case that this fix adds to that row needs a reboot of one of the pair before they rejoin, which the row of 0.4.0 already names.

**With [one cluster clock](../cluster-clock.md).** There are no timelines. `LaggingStampTest.oldDiskRevivesNoExpiredValueAfterManyReboots` was its expected failure.
