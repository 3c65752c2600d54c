# CL-84: After a pause of 3 s, a busy proxy fails new writes for 100 ms

Status: fixed

**Found by** the independent tester of the proxy's fixes (a model), on real processes.

**How it showed.** A proxy with writes in flight was stopped for 3.3 s. New writes then got `UNAVAILABLE` for about 100 ms beside three healthy nodes, after 10 of 13 pauses. 0.4.0 did so after 5 of 5. None of 8 pauses of 2.3 s did.

**Cause.** By reading, `Connection.checkStall` counts the client's own pause against its oldest request. It closes every busy connection, and each node then waits 100 ms for its reconnect. The Java client shares that code, and was not run.

**Fix.** A connection is closed only after it has been stalled for 20 consecutive ticks. A pause is one tick, so the client first reads the replies that wait in its sockets.
The close had also dropped some of the old writes of [CL-75](CL-75.md), so a proxy now checks a batch's age when it flushes.

**Test.** `PausedClientTest.keepsABusyConnectionAcrossAPauseAboveTheStallTimeout` fails without the 20 ticks. It replaces `paused_proxy_refuses_new_writes.py`.
