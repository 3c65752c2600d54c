# CL-73: A Java client that resumes from a long pause fails its new requests for 100 ms

Status: open

**Found by.** The independent tester of the client fixes (a model). It is a regression from [CL-71](CL-71.md); 0.4.0 passed 4 of 4 pauses.

**How it showed.** An idle client was paused beyond `tombstone.grace_ms`, and wrote 200 times a second as soon as it resumed. 19 to 27 of 200 writes failed in 9 of 9 pauses, one of them with the default of 10 minutes.
Most were refused with `UNAVAILABLE`, and up to 4 had an unknown outcome. None of them was stored. Reads and the proxy use the same code, and were not run.

**Cause (by reading).** Every node has closed the client's connections for missing heartbeats. The client sees all closes at once, and `Node.handleClose` delays each reconnect by 100 ms. `Router.selectNode` then finds no node, so an operation fails with its whole timeout left.

**Why it is open.** The same delay fails the old writes that were in flight on those connections. No change was tried; these were rejected by reading:

| Change | Objection |
|---|---|
| Reconnect at once, or let operations wait for the reconnect | `handleLostAttempt` would send an old write on a new connection if the timeout exceeds the pause, or if the pause stopped all of the client's clocks. That is CL-71's loss. |
| The same, only for operations younger than a second | A pause that stops all clocks makes an old write look young. |
| The same, only for operations that were never sent | It should end the refusals, but the writes that the resumed client sends before it sees the close still fail. |

**Test.** `resumed_client_fails_new_requests.py` is expected to fail. A fix must also pass `busy_paused_proxy_revives_replaced_write.py` with a `proxy.timeout_ms` above the pause.
