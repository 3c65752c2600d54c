# CL-73: A Java client that resumes from a long pause fails its new requests for 100 ms

Status: fixed for a pause that the client's clocks show. The rest is a [known issue](../../docs/known-issues.md).

**Found by.** The independent tester of the client fixes (a model). It is a regression from [CL-71](CL-71.md); 0.4.0 passed 4 of 4 pauses.

**How it showed.** An idle client was paused beyond `tombstone.grace_ms`, and wrote 200 times a second as soon as it resumed. 19 to 27 of 200 writes failed in 9 of 9 pauses, one of them with the default of 10 minutes.
Most were refused with `UNAVAILABLE`, and up to 4 had an unknown outcome. None of them was stored.

**Cause.** Every node has closed the client's connections for missing heartbeats. The client sent its first writes on them, blamed the nodes for the closes, and delayed each reconnect by 100 ms.
That delay was also all that stopped an old write from moving to a new connection, if the client's timeout exceeded the pause.

**Fix.** Invariant: after a pause of one heartbeat interval on either clock, a connection carries no operation until it has answered a new `PING`.
If it closes instead, the client reconnects at once, without a cool-down, and moves the queued operations to the new connection.
CL-71's invariant no longer depends on the delay: a write that is older than the nodes' heartbeat timeout is sent on no connection.

| Attempt | Result |
|---|---|
| Close every connection after a pause | Rejected by reading: a forward step of the wall clock would fail the writes in flight. |
| The `PING` and the reconnect | 1 to 3 writes were still refused in 3 of 14 pauses. They started between the closes and the tasks that replace the connections. |
| A connection in that state also queues operations | No write failed in 10 of 10 pauses. |

**What stays open.** If a hypervisor stops all of the client's clocks, it sees only that its connections close, and its new requests fail for 100 ms as before.
It cannot tell the writes in flight from new ones, so an earlier reconnect would bring CL-71's loss back.
After a suspension of the host, the writes that start before the client has read the wall clock are refused for the same reason. That takes at most one tick of 5 ms.
A reading of the wall clock in each call would spare an application's writes, but not a proxy's, whose age starts before the call. It was not tried.

**Tests.** `PausedClientTest.runsNewRequestsAfterAPause…`, `runsNewWriteThatStartsBetween…`, `reconnectsAfterASuspension…` and `sendsNoWriteThatIsOlder…` failed without the fix, and `runsNewWriteAfterAPauseThatStoppedAllClocks` and `runsNewWriteThatStartsBeforeASuspensionIsDetected` are expected to fail.
`resumed_client_fails_new_requests.py` passes, and so does `busy_paused_proxy_revives_replaced_write.py`, also with a `proxy.timeout_ms` of 60 s across its pause of 31 s (1 run each). No real host was suspended.

**Cost.** One round trip after such a pause, and one reading of the wall clock for each batch of submitted operations. With a `timeout` above `tombstone.grace_ms`, a write is not sent after that period.
