# FE-15: A cursor of 450 nodes does not fit `Last-Event-ID`

Status: fixed

The independent feed tester (a model) found it by reading.

**Cause.** A cursor has about 36 bytes for each node, and a request's headers were limited to 16 KiB.

**Fix.** Headers may have 80 KiB, which every connection could already buffer for its request line. `map.js` raises its own limit too.

**Tests.** `HttpConnectionTest.acceptsTheCursorOf2000NodesAsLastEventId` failed without the fix. No cluster of that size was run.

**Cost.** A request can retain 64 KiB more.
