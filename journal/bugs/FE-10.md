# FE-10: A temporary overload closes an `EventSource` permanently

Status: fixed

The independent tester of public bug reports (a model) and the independent tester of guards (a model) found it on real processes. Up to 90 of 200 streams got status 429, after which a browser does not reconnect.

**Cause.** The route converted only its own errors to events. The reply budget and the connection limit refuse a request outside the route.

**Fix.** `HttpConnection` sends every 429 and 503 of a stream as a `failure` event with status 200.

**Tests.** The two `HttpConnectionTest.answersAnEventStreamAbove…` tests failed without the fix. Both scripts pass. Chromium's `EventSource`, behind a default nginx, resumed after the connection limit and after a lost quorum, and ended with all 2,001 keys.

**Cost.** A monitor of status codes does not see these refusals.
