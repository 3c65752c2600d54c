# VE-70: An old disk made reads show an expired value again

Status: open

**Found by** the simulation, in seed 943000264 of a build between 31f376f2 and the fix of [VE-68](VE-68.md). Whether 0.4.0 has it was not run.

**How it showed.** Three nodes crashed many times in 15 s. One then rebooted on a disk that was 10 s old. A quorum read showed a value 6 s after its expiry, although an earlier read had hidden it.

**Cause.** The old disk listed unconfirmed writes, and its clock jumped by 10 s. The other nodes no longer knew that timeline, and the horizon had not passed the copy. The jump therefore counted as a lag of those writes.

**Fix.** None was attempted. Nodes would have to save the timelines that they have continued, across any number of restarts. A late expiry is the safe error, since the same disk could hold writes that really lag.

**Test.** `LaggingStampTest.oldDiskWithUnconfirmedWritesRevivesNoExpiredValue` is expected to fail. It needs two reboots of the other nodes; with fewer, no lag is recorded.
