# CL-63: Idle readers lock out a node's writers

Status: fixed, except as the [known issues](../../docs/known-issues.md) state

**Found by.** The independent tester of the clients (a model).

**How it showed.** With 512 idle read-only HTTP connections, 20 of 20 writes on new connections got 429. RESP did the same at `client.max_connections`.

**Cause.** Readers and writers shared one limit, and no authenticated connection was ever displaced.

**Fix.** At the limit, an HTTP write closes the least recently used connection that has never written.
A RESP connection must be accepted before its password is known. It waits among the bounded excess connections until it authenticates. If it may write, it displaces a read-only connection, or one that has never written and is idle for 10 s. Otherwise it is refused.
Displacing a reader at the accept would have let a client without any password close readers' connections.

**Tests.** `HttpResourcesTest.writeDisplacesTheLeastRecentlyUsedReader` and `SecurityTest.onlyAConnectionThatMayWriteDisplacesAReadOnlyOne` fail without the fix. `idle_http_readers_lock_out_writes.py` passes, also with `--resp`.

**Cost.** A displaced reader must reconnect, and can be refused. Connections that have written are never displaced, so they can still fill the limit of RESP. So can active RESP readers that have the write password, or need none.

## Connections that have written

**A failed attempt.** Commit 23176858 let a connection that may write displace a RESP writer that was idle for 60 s.
The independent tester of the client fixes (a model) showed that readers without a password then took the slot of a gateway that writes rarely, and it could not reconnect while they polled. 20 of 20 writes failed in 4 of 4 runs, and those of a proxy in 1 of 4. 0.4.0 passed.
The commit is reverted with its unit test, and `readers_displace_rare_writer.py` guards against it. Displacing a writer only for a connection whose first data command is a write was not tried.

Displacing a writer at once was rejected without a trial. With more active writers than slots, each would close another between two of its requests, and turn clear refusals into unknown outcomes.

**Fix for HTTP.** Invariant: idle connections never make a node refuse an HTTP write. A write that finds no slot and no reader runs anyway, and its reply has `Connection: close`. No other connection is closed.
It stays among the connections that have sent no authorized request, so the node needs no further file descriptors. Such writes take at most half of those, normally 512, and the rest get 429 as before.

**Tests.** `HttpResourcesTest.writeIsAdmittedBesideIdleConnectionsThatHaveWritten` was an expected failure. It and `writesWithoutASlotAreBoundedAndSurviveFurtherWrites` failed without the fix.
`idle_http_readers_lock_out_writes.py --writers` had 20 of 20 writes refused before, and passes. 1,800 clients that each wrote once a second got only 200, and only 503 with two of three nodes stopped (1 run of 10 s each).

**Cost.** Each such write needs a new connection. If it is the oldest of 1,024 open connections without a slot, the next one closes it, and its outcome is unknown where it used to be refused.

RESP has no way to announce a close, so a client would lose its next command. `idle_http_readers_lock_out_writes.py --writers --resp` is expected to fail.
