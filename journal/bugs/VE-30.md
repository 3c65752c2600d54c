# VE-30: Two rebooted nodes that meet first prolong the values of an unconfirmed cluster

Status: redefined by the contract

**Found by** the simulation, as seed 8115635 of 0.2.0 ([CK-1](CK-1.md)). An expired value returned 7 s after its TTL.

**Cause.** While no clock is confirmed, as when a member stays down after a power loss, every node tracks its writes. A jump back to their timeline is no lag. But the node first met another rebooted one, whose timeline id was new, and recorded its whole stop as a lag.

**Fix.** An unconfirmed clock names the timeline from which it resumed. It is not ahead of that one, so a jump to it is no lag for that timeline's writes. If the pair stores new writes first, both sets still share one range ([VE-12](VE-12.md)).

**Tests.** `LaggingStampTest.twoRebootedNodesThatMeetFirstProlongNoValueWhileNoClockIsConfirmed` failed without the fix. `clock_stops_change_expiry.py reboots-with-member-down` showed 100 of 100 expired values on 0.2.0, and passes.

**Cost.** 8 bytes in the frames of an unconfirmed node.

**With [one cluster clock](../cluster-clock.md).** The values are unconfirmed, so they expire late by the downtime of their replicas.
