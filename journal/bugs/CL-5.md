# CL-5: Pipelined HTTP requests without a password kill a node

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** 500 connections that pipelined requests with 100 short headers and read no reply ended a node with `OutOfMemoryError` within 6 to 19 s.

**Cause.** The codec decoded each 64 KiB read whole, into objects of about 20 times its size, which no budget counted.

**Fix.** Invariant: what a connection holds before it is authorized is bounded. `InputGate` gives the codec about 1 KiB at a time, and nothing while a reply is pending. A read has at most 16 KiB, and a request 128 headers.
An unauthenticated RESP connection likewise gets no read-ahead, and reads of 4 KiB.

`setSingleDecode` was rejected by reading: `HttpServerCodec` does not expose its decoder, and that decoder keeps asking for input while it produces nothing.

**Tests.** `HttpConnectionTest.decodesLittleOfAPipelineWhoseRepliesAreUnread` and `HttpApiTest.refusesExcessiveHeaderCount` failed before the fix. `unauthenticated_http_pipeline_exhausts_heap.py` passes.

**Cost.** Large HTTP bodies take four times as many reads. This was not timed.
