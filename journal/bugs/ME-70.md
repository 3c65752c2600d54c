# ME-70: After a partial reboot of one of two hosts, the other refuses every write

Status: fixed

**Found by** the independent core tester (a model), on real processes. 0.4.0 has it too.

**How it showed.** Two hosts had two containers each. One host rebooted, only one of its nodes started, and the host stopped again. The other host's two nodes answered 100 of 100 writes with `UNAVAILABLE`, with and without a metadata quorum.

**Cause.** `PresentHosts` ([ME-37](ME-37.md)) counted hosts from each member's last handshake. The node that had started had the new boot id, and its stopped neighbor the old one. That made three hosts, on which two nodes of one host are one copy.

**Fix.** Invariant: handshakes never raise a cluster to three hosts. Only the ring does, and `HostRecorder` never splits a host at a reboot.

**Rejected by reasoning.** Applying `HostRecorder`'s rule to the handshakes needs each neighbor's connection state on the write path. It could also merge a cluster of three hosts into two.

**Cost.** If a node of a two-host cluster moves to a third machine under its old address, coordinators require distinct hosts only once the ring has recorded that, and `host_count` is 3. Direct writes already followed the ring.

**Tests.** Both cases of `HostIdentityTest.partialRebootOfOneOfTwoHostsLeavesTheOtherWritable` failed before. Both cases of `partial_reboot_blocks_two_host_writes.py` pass (one run each).
