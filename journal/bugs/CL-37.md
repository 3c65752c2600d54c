# CL-37: A removed node that still runs lists a dead node as primary

Status: open (not reached)

**Found by** the independent tester of the fix of [CL-33](CL-33.md) (a model). 0.2.0 has it too.

**How it showed.** One of six nodes was removed, and another was killed. 23 s later the removed one listed it first for 6 of 32 ranges, and named it in 93 of 500 `MOVED` replies.
redis-py and the Java client, both seeded with the removed node, failed no request.

**Cause.** A removed node monitors no peer, and is outside the overlay along which cool-downs spread.

**Test.** `CoolDownGossipTest.removedNodeAvoidsADeadMember` is an expected failure. Stopping the removed node ends the effect.
