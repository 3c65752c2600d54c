# Departed clients

**Problem.** A port's handshake thread ran its tasks in the order of arrival, including those of closed connections. Once the queue was longer than the clients' timeout, every result went to a client that had left ([CL-45](bugs/CL-45.md)).

**Method.** `tls_reconnect_storm_starves_handshakes.py`: 1,500 clients with a 2 s timeout connect at once to a node with an RSA-4096 key. Its control connects them 20 at a time.
The node completed 41 to 67 handshakes/s, at a load average of about 10 on 32 cores, so all clients need about 30 s at best.

| Queue | Storm: all connected after | Control |
|---|---|---|
| Order of arrival (0.3.0) | None connected in 97 s | 26 s, no timeout |
| No closed connections, and always the newest first | 28, 39 and 62 s | 27 s, 181 timeouts |
| No closed connections, and the newest first above 1 s of queued work | 31, 58 and 61 s | 25 s, no timeout |

**Decision.** The last. The second passed both scripts, but its control showed that it starves some clients of a port that could serve them all.
Removing closed connections alone was not measured; the oldest remaining client would always be about to time out.

**Open.** The slow runs connect few clients in their first 30 s. The script's own 10 s timer then fires up to 2 s late, so its one thread is probably saturated. That was not confirmed.

**The same kind elsewhere.** `DIRECT.READ` behind a write, a range read that waits for a permit, an HTTP `GET` that waits for the event loop and the serialization of its reply now check the connection first, as `KV.GET` did.
An admitted write still finishes, because a client may send it and close.
