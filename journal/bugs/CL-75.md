# CL-75: A paused proxy runs the writes that waited behind other commands

Status: fixed, except as the [known issues](../../docs/known-issues.md) state

**Found by.** The independent clients tester (a model).

**How it showed.** With `proxy.timeout_ms=20000` and a pause of 7 s, 100 to 400 of 800 unanswered writes ran after the proxy had closed their connections (3 of 3 runs, and 600 on 0.4.0).
With a grace period of 5 s and a node that restarted during the pause, 465 to 726 of 1,600 ran after that period. That is the precondition of [CL-71](CL-71.md). No loss was shown.

**Cause.** The guard discarded only unparsed input. A write in `KeySequencer` or `WriterQueues` had only its deadline, and the client counted its age from the proxy's call.

**Fix.** Two rules, one for each promise:

- A write that has waited asks the guard before it leaves the port, on nodes too. The guard counts its pauses, so this also covers a connection that its client had closed earlier. Without a pause, such a connection's writes still run.
- The proxy passes each write's time of receipt to its client, which sends none that is older than the grace period. That covers a wait without a pause, behind slow commands.

A fixed limit of 5 s on the wait was not chosen, since it would fail bulk loaders under backpressure.

**Tests.** `ProxyTest.sendsNoWriteThatWaitedBehindACommandDuringAPause` (both queues) and `sendsNoWriteThatWasReceivedAGracePeriodAgo` failed without the fix.
`paused_proxy_runs_writes_queued_behind_reads.py` passed 3 of 3 runs, and showed 164 late writes without the fix. The case with a restarted node was not run again.

**Cost.** Two clock readings for each write that has waited. Not measured.

## Writes in the proxy's client

A write that the proxy had passed to its client was still sent after the pause, if `proxy.timeout_ms` exceeded that pause.

**Fix.** The client sends no write of a proxy that started before a pause of 5 s. It compares the write's start with the middle of the pause, since neither end is known exactly.
The default timeout has ended such a write anyway, so nothing changes with it.

**Tests.** `ProxyTest.sendsNoWriteThatWaitedInItsClientDuringAPause` was expected to fail, and passes.
On real processes, 16 gateways pipelined 100 writes each, with `proxy.timeout_ms=20000` and four pauses of 7 s. Without the fix, 480, 870, 33 and 199 of 1,600 unanswered writes ran after the pause. With a prototype, none did. With the final code, 0, 0, 1,024 and 0 did.
Those 1,024 were not traced. Each pause was aimed at a running client thread, and one iteration of its loop reads the clock once for all the writes that it encodes.

**Cost.** One comparison for each write of a proxy. A forward step of the wall clock by 5 s or more can fail a write that has waited for half as long.

## What remains

A write that was encoded before a pause of 5 s, and not yet flushed, is now dropped with its connection (`PausedClientTest.sendsNoEncodedWriteOfAProxyAfterAPause`).
One that is being flushed is still sent after a pause that is shorter than the grace period. So is a queued one after a suspension of the host, which stops the monotonic clock.
Its key still remembers what replaced it, so this is a late write with an unknown outcome, and not CL-71's loss.
`PausedClientTest.sendsNoQueuedWriteOfAProxyAfterASuspension` is expected to fail.

No check in the client can stop the writes of a flush, since the pause can follow it ([CL-71](CL-71.md)).
Only the nodes can, with a heartbeat timeout of 5 s for proxies. That needs a new handshake field, and was not built.
