# CL-14: HTTP refuses a context that it has just returned

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After 329 writer ids of 128 bytes, a `PUT` with the context got 400.

**Cause.** The request line was limited to 64 KiB.

**Fix.** The limit now fits the 1 MiB that RESP accepts. So that this does not reopen CL-5, only 16 unauthorized connections may hold a head over 80 KiB, an authorized one is charged to the body budget, and its connection closes after the reply.

**Tests.** `HttpApiTest.decodesContextOfTheLengthThatRespAccepts` and `HttpConnectionTest.fewConnectionsBufferALongRequestLine` failed before the fix. `http_refuses_own_context.py` passes.

**Cost.** A request with such a context needs a new connection afterwards.
