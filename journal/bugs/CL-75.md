# CL-75: A paused proxy runs the writes that waited behind other commands

Status: fixed, except as the [known issues](../../README.md#known-issues) state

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

## What remains

A write that the proxy has passed to its client is still sent after a pause that is shorter than the grace period, although its connection is closed.
One in a send queue also needs a `proxy.timeout_ms` above the pause, or a suspension of the host, which stops that timeout's clock. By reading, one that was already encoded needs neither.
Its key still remembers what replaced it, so this is a late write with an unknown outcome, and not CL-71's loss.
`ProxyTest.sendsNoWriteThatWaitedInItsClientDuringAPause` is expected to fail.

No change was tried. A check in the client would miss the encoded writes, since the pause can follow it ([CL-71](CL-71.md)).
Only the nodes can stop those, with a heartbeat timeout of 5 s for proxies. That timeout is also the limit on a write's wait which was rejected above.
