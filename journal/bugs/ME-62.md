# ME-62: A node that reaches only one follower is never restored

Status: fixed

**Found by** an independent membership tester (a model). A regression of [ME-45](ME-45.md).

**How it showed.** One of 5 nodes lost all its links but one. It was reported as down, and kept its partitions. 38 to 80 of 400 new keys stayed on two replicas, and no watermark advanced. Release 0.4.0 restored it.

**Cause.** Any answer through a detour counted as presence.

**Fix.** One broken link fails at most one of the three detours, so a member that fails two counts as silent, even if the tree reaches it.
The detours also cover a member that others avoid or that failed the last poll, and such a member is no relay.

**Rejected by reasoning.** The node reports that it reaches no other replica of a partition. After its restoration it has no partition, so it would be readmitted again and again.

**Tests.** `WorkingNodeTest.nodeWithOneLinkIsRestoredAndStaysAbsent` and `node_with_one_link_is_never_restored.py`.

**Cost.** Three more calls per cooled member and poll. Two broken links can make a node absent. Broken links that the detours do not use still go unnoticed. The fix caused [ME-67](ME-67.md), and missed [ME-68](ME-68.md).
