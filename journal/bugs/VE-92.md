# VE-92: A new member fails writes while it reaches none of its clock sources

Status: open

**Found by** the simulator, in seed 1300010157 at 6d552f47.

**How it showed.** n10 was added to a cluster of 10 nodes, and was isolated together with n8 at that moment. It later got a view. Its writes then failed with "has reached no peer from which to start its stamp clock", although both nodes were healthy holders.

**Cause.** A node starts its stamp clock from its clock sources: its replication peers, and further members up to a total of 8. n8 was not among them.
A restarted node asks the write's holders ([ME-79](ME-79.md)), but a write on a node without a stamp clock only waits.

**Fix left to try.** A node without a stamp clock samples every member that it is connected to. In an experiment, n10 sampled all members until its clock had started. Its first such write got `HINTED`, and the seed passed. That change was not tested further.

**Test.** `FailingSeedTest.newMemberStartsItsStampClockFromAnyReachableHolder` replays the seed, and is expected to fail. It has not run on real processes.
