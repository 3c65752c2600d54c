# ME-37: Two nodes that move to one new machine count as two hosts

Status: open

**Found by** the author of [host identities](../host-identity.md), and reproduced in the simulator by an independent review (both models).

**How it showed.** Three of five nodes were down. The other two restarted under their addresses with one new boot id, and acknowledged a write together.

**Cause.** `HostMap.hasHostConflict` compares a process only with the recorded hosts. The ring cannot record the new one without a metadata quorum.

This is no limit: the two processes have equal boot ids. A fix would compare the present identities of a write's holders, also in the votes of direct writes. It was not tried.

**Tests.** `HostIdentityTest.twoNodesOnOneNewMachineAreOneCopyBeforeThatIsRecorded` is the expected failure.
