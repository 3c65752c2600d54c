# CL-57: A half-close over TLS 1.2 drops the outstanding replies

Status: fixed

**Found by.** A review of the journal (a model). The independent guards tester (a model) reproduced it.

**How it showed.** 200 writes followed by `close_notify` were stored, and none was answered. TLS 1.3 and a plain FIN gave 200 replies.

**Cause.** In TLS 1.2 the engine answers that alert by closing its own output.

**Fix.** `TlsAlertInterceptor` follows the record headers in front of the engine. It reports an alert that follows application data as the end of the input, so the node sends its own `close_notify` after the last reply.
A forged alert has the effect of a forged FIN. The peer port allows no half-close, and passes alerts on.

**Tests.** `SecurityTest.servesAllThreePortsOverTls` fails without the fix. `tls_half_close_drops_replies.py` passes.

**Cost.** Five bytes of each TLS record are read twice. Not measured.
