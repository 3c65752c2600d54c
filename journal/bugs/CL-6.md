# CL-6: Idle RESP connections without a password lock out new writers

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** With `client.max_connections` silent sockets open, 95 of 96 new clients with the password were refused.

**Cause.** The limit counted unauthenticated connections, and refused the new one.

**Fix.** At the limit, a new connection displaces the oldest one that has not authenticated.

**Tests.** `SecurityTest.newConnectionDisplacesOnlyAnUnauthenticatedOne` failed before the fix. `idle_connections_lock_out_writers.py` passes.

**Cost.** None.
