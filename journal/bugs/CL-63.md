# CL-63: Idle readers lock out a node's writers

Status: fixed, except as the [known issues](../../README.md#known-issues) state

**Found by.** The independent tester of the clients (a model).

**How it showed.** With 512 idle read-only HTTP connections, 20 of 20 writes on new connections got 429. RESP did the same at `client.max_connections`.

**Cause.** Readers and writers shared one limit, and no authenticated connection was ever displaced.

**Fix.** At the limit, an HTTP write closes the least recently used connection that has never written.
A RESP connection must be accepted before its password is known. It waits among the bounded excess connections until it authenticates. If it may write, it displaces a read-only connection, or one that has never written and is idle for 10 s. Otherwise it is refused.
Displacing a reader at the accept would have let a client without any password close readers' connections.

**Tests.** `HttpResourcesTest.writeDisplacesTheLeastRecentlyUsedReader` and `SecurityTest.onlyAConnectionThatMayWriteDisplacesAReadOnlyOne` fail without the fix. `idle_http_readers_lock_out_writes.py` passes, also with `--resp`.

**Cost.** A displaced reader must reconnect, and can be refused. Connections that have written within 60 s are never displaced, so they can still fill the limit. So can active RESP readers that have the write password, or need none.

## Connections that have written

An idle RESP writer kept its slot for ever, while HTTP closes any connection after 60 s. At the limit, it is now displaced after that time too. `ConnectionIsolationTest.newConnectionDisplacesAWriterThatIsIdleForAMinute` failed before.

Displacing a writer sooner, as the expected failure `HttpResourcesTest.writeIsAdmittedBesideIdleConnectionsThatHaveWritten` demands, was rejected without a trial. With more active writers than slots, each would close another between two of its requests, and turn clear refusals into unknown outcomes.
