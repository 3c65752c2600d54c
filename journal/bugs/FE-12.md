# FE-12: A default nginx delays events

Status: fixed

The independent tester of public bug reports (a model) found it on real processes. An event arrived after 45 s.

**Cause.** nginx buffers a response unless a header says otherwise.

**Fix.** Streams, also those of `map.js`, have `X-Accel-Buffering: no`.

**Tests.** `HttpConnectionTest.turnsOffTheBufferingOfAReverseProxyForEvents` failed without the fix. `nginx_delays_event_stream.py` passes.

**Cost.** None.
