# ME-32: A removed voter at an unrecorded address cannot be appointed

Status: fixed

**Found by.** Seed 1043007521 of the simulator.

**How it showed.** A clone displaced one of three voters, which was then removed by force. The other two lost power before its successor voted, and the metadata log had no quorum 60 s later. It was not shown on real processes.

**Cause.** Both needed the removed voter's report, which counts from another address only after `node replace` ([ME-8](ME-8.md)). A process that knew of its own removal did not announce itself, so the command did not find it. Only an empty directory worked.

**Fix.** A process at an unrecorded address announces itself whenever the others would accept it as a successor.

**Tried.** The first test did not lose the quorum, because its copy of the directory preceded the removal.

**Tests.** `SuccessorTest.bannedVoterAtAnotherAddressLetsARebootedVoterRecover` failed before. The seed was not replayed with the fix.

**Cost.** None.
