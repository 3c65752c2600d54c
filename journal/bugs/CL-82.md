# CL-82: Long HTTP heads exhaust the heap of a small node

Status: fixed

**Found by** the independent tester of the feed and client fixes (a model).

**How it showed.** 1,536 authenticated writers each sent a header of 100,000 bytes and an incomplete body. A node with `WEIR_FOOTPRINT=small` ended with `OutOfMemoryError` in 3 of 3 runs.
That needed the fix of [CL-63](CL-63.md), which admits further writers. With URIs of 60,000 bytes it also failed before that fix. The default heap had 369 MB live, and survived.

**Cause.** A head was charged to a budget only if its URI exceeded 80 KiB. A refused request and an idle connection also retained their decoded head.

**Fix.** Invariant: a decoded head above 8 KiB is retained only under a reservation. A refused request drops its head while its body arrives.
The codec's line buffer is still bounded only by the connection limits: 80 KiB of input for each connection, and more for 16 of them ([CL-83](CL-83.md)).

The first fix exempted event streams and public routes. The independent tester of that fix (a model) ended a node with the default heap by about 210 streams with URIs of 1 MB, and a small one without a password. 0.4.0 fails both too.
A stream now keeps the reservation of its head, and a public request with a long head is refused if it has a body. Two more tests in `HttpResourcesTest` failed without that, and the tester's `uncharged_http_heads_exhaust_heap.py` passed once in each case.

**Tests.** `HttpResourcesTest.longHeadsAreBoundedAndDisplaceNoSmallWrite` and both cases of `long_http_heads_exhaust_heap.py` failed without the fix. The script passed 3 times in a row with it.

**Cost.** A request with a head above 8 KiB can get `OVERLOADED` like one with a large body. Headers above 80 KiB end their connection after the reply.
