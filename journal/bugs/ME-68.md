# ME-68: A node that reaches only the metadata leader is never restored

Status: fixed

**Found by** an independent membership tester (a model). Release 0.4.0 has it too, and [ME-62](ME-62.md) missed it.

**How it showed.** One of 5 nodes lost all its links except that to the leader. After four absence timeouts it had no absence, and the oldest watermark had not advanced.

**Cause.** The leader started detours only for a member that it missed or avoided itself.

**Fix.** A member reports in the poll that it cannot reach more than half of its replication peers. That only starts the detours, which decide as before, also after the restoration has left it no peers.

**Rejected by reasoning.** Selecting the members that the gossip reports as cooled. The gossip omits a node whose peers are all members, as in a small cluster.

**Tests.** `WorkingNodeTest.nodeWithOneLinkIsRestoredAndStaysAbsent` with distance 0, and `node_linked_only_to_leader_is_never_restored.py`.
The script first failed after the fix too: it took the minimum over all reports, and the fenced node reports a watermark of 0, since it has no partition. It now reads the reports of all replicas, which include that node until its restoration.

**Cost.** One optional field in the poll's answer, which a member of 0.4.0 does not send, and three more calls per such member and poll.
`weir status` shows the restored node as `joining` with `CATCHING_UP`, since it answers the leader.
