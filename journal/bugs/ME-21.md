# ME-21: An added node revives deleted values on an old directory

Status: superseded

**Found by.** the independent follow-up reviewer (a model). The fix of [ME-1](ME-1.md) caused it; no release has it.

**How it showed.** In a cluster that had once removed a node by force, a node was added, and another returned on an old directory. 80 of 80 deleted keys had their unacknowledged value again.

**Cause.** A new member took every earlier forced removal for a disk loss at the present time, which turned off the orphan check.

**Fix.** A new member counts only unfinished removals. The earlier members, or the ring after their departure, have the times of the others.

**Tests.** `RemountedVolumeTest.addedNodeDoesNotCountAnEarlierForcedRemovalAsANewLoss` and `added_node_revives_orphans.py` failed without the fix.

**Cost.** None.

Release 0.4.0 has no orphan check, and this history is a [documented limit](ME-1.md#040-no-discard). The script is now `old_directory_returns_orphans.py`.
