# CL-48: Stalled HTTP readers exhaust a node's memory

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** With 60 siblings of 1 byte per key, about 156 unread batch replies of 3 MB ended a node with `OutOfMemoryError`. About 200 stalled event streams with pages of 8.5 MB exhausted its direct memory.

**Cause.** An HTTP reply reserved only its value bytes, 15 KB for such a batch. A feed page was limited by its values too.

**Fix.** RESP and HTTP reserve one size, `ReadResult.estimateHeapBytes`: the context, values, writers and 192 bytes of objects per sibling. RESP had counted 80, which covers the encoding but not the objects.
A feed page also ends after 1 MiB of contexts and writers. The first attempt counted the objects there too. That left 148 keys of 30 short writers in a page, and `ChangeFeedTest.fillsAPageBeyondTheMetadataLimitOfOneReply` requires over 500.

The review of the other routes found two more cases. An error quoted up to 80 KiB of an unauthenticated request, and now quotes 4,096 characters. A closed connection released its reservation while its route still ran; that change has no test of its own.

**Tests.** `ReplySizeTest` fails without the fix for a read, a batch, a range, a scan, the feed, the page's size and the error. `slow_http_batch_reads_crash_node.py` and `stalled_event_streams_exhaust_direct_memory.py` pass.

**Cost.** Replies with much metadata are refused earlier: 17 of the 400 stalled batches are admitted. The keys beyond a full feed page are read again for the next one.
