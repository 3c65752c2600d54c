# CL-83: Unfinished HTTP trailers exhaust the heap of a small node

Status: fixed

**Found by** the independent tester of [CL-82](CL-82.md)'s fix (a model).

**How it showed.** Up to 1,536 authenticated connections each sent a URI and an unfinished trailer of 79,000 bytes. A node with `WEIR_FOOTPRINT=small` ended with `OutOfMemoryError` in 3 of 3 runs. The default heap and 0.4.0 were not run.

**Cause.** No budget counts what the HTTP codec holds of an unfinished head or trailer: its line buffer and the decoded fields, about 200 KB. Only the connection limits bound that, and they do not shrink with the heap.
By reading, unfinished heads need no password, and can do the same.

**Attempts.** None. Discarding trailers was rejected by reasoning, because the codec still holds the last field. Deriving `http.max_connections` from the heap is untried.

**Fix.** The count of 16 heads above 80 KiB became a byte limit for all unfinished heads and trailers above 8 KiB, which follows the heap size. The line buffers of persistent connections have a second such limit, beyond which a reply closes its connection.

**Test.** `HttpConnectionTest.boundsTheUnfinishedHeadsAndTrailersOfAllConnections`, `HttpResourcesTest.boundsTheLineBuffersOfPersistentConnections` and `uncharged_http_heads_exhaust_heap.py --trailer`.
