# ME-42: A voter with a stalled disk is not replaced

Status: fixed

**Found by** the independent membership tester (a model).

**How it showed.** 45 s after a voter's disk stalled, another voter rebooted. Half of the keys then stayed unreadable.

**Cause.** `VoterSelector` took any answer with a role as present.

**Fix.** A voter that has failed the leader's poll for 5 s is absent, also if it answers. Such a node is no candidate either.

**Tests.** `WorkingNodeTest.voterMayRebootOnceTheExclusionOfAnotherIsComplete`, and `voter_with_stalled_disk_blocks_reads_after_reboot.py`.

**Cost.** None known.
