# CL-71: A proxy that is paused under load sends expired writes when it resumes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** Gateways repeated their unanswered writes on a node, replaced them, and restarted their sequences after the keys were forgotten. When the proxies resumed, 42 to 437 `OK` writes were lost (3 of 3 runs). 0.4.0 lost 341.

**Cause.** The guard of [CL-60](CL-60.md) covers only input. A client's event loop that was paused within an iteration flushed its encoded writes before its timer expired them, and a coordinated write carries no time.

**Fix.** Invariant: a node runs no write that has waited in a Java client or a proxy for `tombstone.grace_ms`.
A check before the flush was rejected, because the pause can follow the check, and Netty flushes its own buffer. Only the receiver can see every pause.

| Where the write waits | What stops it |
|---|---|
| It is encoded, or in Netty's or the kernel's buffer | The client promises heartbeats in its handshake. The node closes a connection that was silent for the grace period, and checks that before each read. |
| In a send queue | `trySend` checks the timeout and the heartbeat timeout, so no new connection carries it. |
| The same, on a suspended host | The timeout's clock has stopped. A write from before a jump of the wall clock is sent on no newer connection. |
| In the proxy, between its deadline check and the call | `WriteOptions.withStartNanos` passes the time of that check. |
| In a node's or a proxy's unparsed input | Each RESP turn and each HTTP write asks `StaleInputGuard` first. A task that was queued before the pause ran before the guard's timer, with a new deadline. |

The last four were found by reading. Nodes and clients of 0.4.0 have no heartbeats, so the first row needs both upgraded.
An application that is paused before its own call, and a hypervisor's pause that stops all clocks of a client whose write then moves to a new connection, are still like a late retry.

**Tests.** `PausedClientTest`, `PausedConnectionTest`, `HttpResourcesTest.runsNoPipelinedWriteAfterAPause` and the three pause and heartbeat cases of `ProxyTest` failed without the fix. `busy_paused_proxy_revives_replaced_write.py` passes.
No real host was suspended.

**Cost.** One more handshake command, one `PING` per idle connection every 2 minutes, and two clock readings per turn. A write can fail if the client's clock is set forward while that write moves to a new connection.

**Regression.** The independent tester of the client fixes (a model) showed with `resumed_client_fails_new_requests.py` that a resumed client fails its new writes for 100 ms. That is [CL-73](CL-73.md).

**Incomplete.** Parsed writes that waited in a proxy behind other commands had no check. That is [CL-75](CL-75.md).
