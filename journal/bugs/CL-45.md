# CL-45: A TLS reconnect storm never ends

Status: fixed

**Found by** a model that replayed public reports about other stores on 0.3.0.

**How it showed.** None of 1,500 clients with a 2 s timeout connected in 97 s, although the node completed 46 handshakes/s.

**Cause and fix.** The handshake queue kept the tasks of closed connections, in the order of arrival. See [Departed clients](../departed-clients.md).

**Tests.** `HandshakeSchedulerTest`, `DepartedClientTest`, `tls_reconnect_storm_starves_handshakes.py`.
