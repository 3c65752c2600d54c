# CL-27: A cold Java client timed out in `build`

Status: fixed

**Found by** `ExamplesIT`, once, at a load average of 80.

**How it showed.** The dispatcher example exited with `no reply within timeoutMs=1900` and `sentAttemptCount=0`.

**Cause.** The first topology request had the timeout of an operation. Within it, the client's own event loop loaded the network and TLS classes and ran the first handshake.

**Fix.** Time in which the client's event loop was blocked does not count against a seed or a handshake. `build` asks again until the loop has waited unblocked for three quarters of the timeout, for at most 30 s.
A longer fixed timeout was rejected, because it would slow every failure against a frozen seed. Operations keep their timeout.

**Tests.** `ClientFaultTest.startsAlthoughItsEventLoopIsBlockedAtFirst` failed without the fix. A real client in an interpreted JVM that ran a twentieth of the time failed `build` in 2 of 2 runs before, and in 0 of 2 after.

**A remainder.** `TlsIT` then got `the connection is closing` instead of `not in a cluster`, once, at a load average of 130. An operation that started between a close and its handling, as a repeated request can, lost the cause.
It now gets the cause, which `refusalNamesTheCauseAsSoonAsTheConnectionCloses` checks.

**Cost.** On a starved host, `build` takes longer to fail.
