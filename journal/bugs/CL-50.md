# CL-50: A plaintext client's password is in the log of a TLS node or proxy

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** With TLS and `log.level=debug`, a client without its TLS option left `not an SSL/TLS record: <hex of its request>` in the log, with the client or operator password (3 of 3 runs).

**Cause.** Netty's `NotSslRecordException` quotes the received bytes, and the RESP and HTTP handlers log the exception that closes a connection. The peer port's handshake reports it too.

**Fix.** Invariant: no handler after the `SslHandler` sees that text. `Tls` adds `TlsFailureRedactor` with every `SslHandler`, which covers all three ports and the proxy. Changing the log statements would have needed one change for each present and future handler.

**Tests.** `TlsTest.failureOfAPlaintextRequestHasNoneOfItsBytes` failed before. `plaintext_client_leaves_password_in_log.py` passes.

**Cost.** One more handler in a TLS pipeline, which Netty skips for every event but an exception. Not measured.
