# VE-71: A direct write that also went to an empty node was lost

Status: fixed

**Found by** the simulation, in seed 820004712 of a3569f6e. It is a gap in the fix of [VE-53](VE-53.md), so 0.4.0 loses this write too.

**How it showed.** A `HINTED` restart, 19 s after a higher sequence with a TTL of 1 s and a grace period of 5 s, was on no disk.

**Cause.** A node on an empty disk had heard a peer's clock, but had no view. It could not know that every member runs 0.4.1, so its clock sample had the cluster's stalled horizon.
A direct write takes the least horizon of its recipients, and one replica stored it. The retry through a coordinator had a current horizon, but two copies of a write merge to the lower one. The ended marker then covered both.

**Wrong guess.** The first suspect was a recorded lag, which lowers the horizon. The run had none.

**Fix.** A node without a view gives no clock sample. It refused every direct request already. A coordinator needs a view too, and a node's first view starts the trailing horizon at once.
A refusal of low horizons by the other replicas was rejected by reasoning: one stored copy is enough to lower the horizon.

A directory from before the upgrade keeps the stalled horizon until it has saved the current view, like any node during an upgrade.

**Test.** `LateSequenceTest.expiredHigherSequenceKeepsADirectWriteThatAlsoGoesToAnEmptyNode` lost a write that got `OK` without the fix.
The seed fails again on a3569f6e, and passes on that commit with the fix alone.

**Cost.** None. No format changes.
