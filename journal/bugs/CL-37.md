# CL-37: A removed node that still runs lists a dead node as primary

Status: fixed

**Found by** the independent tester of the fix of [CL-33](CL-33.md) (a model). 0.2.0 has it too.

**How it showed.** One of six nodes was removed, and another was killed. 23 s later the removed one listed it first for 6 of 32 ranges, and named it in 93 of 500 `MOVED` replies.
redis-py and the Java client, both seeded with the removed node, failed no request.

**Cause.** A removed node monitors no peer, and is outside the overlay along which cool-downs spread.

**Fix.** A removed node probes every member itself, which also works with members of 0.2.0. Asking members for their cool-downs was rejected on paper:
it needs a new message and two reporters, which three members with two failures do not have.

**Tests.** `CoolDownGossipTest.removedNodeAvoidsADeadMember` was an expected failure. It now also covers a power loss and the member's return.
`removed_node_lists_dead_node_first.py` failed before the fix and passes, also with `--pause`.

**Cost.** Until it is stopped, a removed node keeps a connection to each member, and causes one disk sync there every 2 s.
