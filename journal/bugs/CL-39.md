# CL-39: Open connections stay refused after their password is put back

Status: fixed

**Found by** the independent client tester (a model), also on 0.2.0.

**How it showed.** The operator removed a password that was still in use, and put it back as the manual says. 3 s later, a Java client still got `NOAUTH` for 100 of 100 writes. That lasted until the node closed the connection after 10 s.

**Cause.** Only an authenticated connection had its permission derived again.

**Fix.** Invariant: a connection has the present permission of its last accepted password.

**Tests.** `SecurityTest.readOnlyPasswordPermitsOnlyReadsAndOnlyUntilItIsRemoved` failed without the fix. The script is `rotation_leaves_clients_rejected.py rollback`.

**Cost.** None.
