# VE-92: A new member fails writes while it reaches none of its clock sources

Status: fixed

**Found by** the simulator, in seed 1300010157 at 6d552f47.

**How it showed.** n10 was added to a cluster of 10 nodes, and was isolated together with n8 at that moment. It later got a view. Its writes then failed with "has reached no peer from which to start its stamp clock", although both nodes were healthy holders.

**Cause.** A node starts its stamp clock from its clock sources: its replication peers, and further members up to a total of 8. n8 was not among them.
A restarted node asks the write's holders ([ME-79](ME-79.md)), but a write on a node without a stamp clock only waits.

**Fix.** Until its stamp clock has started, every member that a node has been connected to is a clock source too.

**Test.** `NewMemberClockTest.startsFromAMemberThatIsNoClockSource`, which got that `UNAVAILABLE` without the fix. It has not run on real processes.
