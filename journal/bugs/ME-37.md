# ME-37: Two nodes that move to one new machine count as two hosts

Status: fixed

**Found by** the author of [host identities](../host-identity.md), and reproduced in the simulator by an independent review (both models).

**How it showed.** Three of five nodes were down. The other two restarted under their addresses with one new boot id, and acknowledged a write together.

**Cause.** `HostMap.hasHostConflict` compared a process only with the recorded hosts. The ring cannot record the new one without a metadata quorum.

**Fix.** Invariant: two copies count only if they are on two hosts both in the ring and by the present identities. The handshake carries the identity. `PresentHosts` applies the ring's own rules to those,
so a cluster on one or two machines behaves as it will once they are recorded. Coordinators and handoff use it. A client cannot compare hosts, so a process with an unrecorded identity gives no vote and no receipt.
`hasHostConflict` is deleted.

| Rejected by reasoning | Why |
|---|---|
| All unrecorded boot ids are one host. | Two rebooted hosts could not write without a metadata quorum. |
| A hash of the boot id in each vote | Released clients would ignore it. |
| Votes by the identities in handshakes | A direct write needs no connection between its holders, so that knowledge can be missing or outdated. |

**Cost.** A reboot looks like a move, unless `--host-id` is set. Until the ring has recorded it, a direct request that needs this node's vote falls back to a coordinator. This was not timed on a large cluster.

**The remainder.** Clock samples and `/readyz` still used the recorded hosts, so two nodes on one new machine outvoted a correct clock. Both now use the present hosts, as the confirmation of dots already did.
`twoNodesOnOneNewMachineAreOneClockSampleBeforeThatIsRecorded` and `ReadinessMonitorTest` show it. Such a pair no longer confirms its own clock, so the test of direct writes now runs a third host without a metadata quorum.

**Tests.** `HostIdentityTest.twoNodesOnOneNewMachineAreOneCopyBeforeThatIsRecorded` was the expected failure. `twoNodesOnOneNewMachineAcknowledgeNoDirectWrite` covers votes and receipts,
and `twoRebootedHostsAcknowledgeWritesWithoutAMetadataQuorum` is the control.
