# CL-75: A paused proxy runs the writes that waited behind other commands

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With `proxy.timeout_ms=20000` and a pause of 7 s, 100 to 400 of 800 unanswered writes ran after the proxy had closed their connections (3 of 3 runs, and 600 on 0.4.0).
With a grace period of 5 s and a node that restarted during the pause, 465 to 726 of 1,600 ran after that period. That is the precondition of [CL-71](CL-71.md). No loss was shown.

**Cause.** The guard discarded only unparsed input. A write in `KeySequencer` or `WriterQueues` had only its deadline, and the client counted its age from the proxy's call.

**Fix.** Two rules, one for each promise:

- A write that has waited asks the guard before it leaves the port, on nodes too. The guard counts its pauses, so this also covers a connection that its client had closed earlier. Without a pause, such a connection's writes still run.
- The proxy passes each write's time of receipt to its client, which sends none that is older than the grace period. That covers a wait without a pause, behind slow commands.

A fixed limit of 5 s on the wait was not chosen, since it would fail bulk loaders under backpressure.
A write that the proxy had already passed to its client can still be sent after a pause that is shorter than both its timeout and the grace period.

**Tests.** `ProxyTest.sendsNoWriteThatWaitedBehindACommandDuringAPause` (both queues) and `sendsNoWriteThatWasReceivedAGracePeriodAgo` failed without the fix.
`paused_proxy_runs_writes_queued_behind_reads.py` passed 3 of 3 runs, and showed 164 late writes without the fix. The case with a restarted node was not run again.

**Cost.** Two clock readings for each write that has waited. Not measured.
