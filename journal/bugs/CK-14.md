# CK-14: The test of the client's batching failed on a slow host

Status: fixed

**Found by** a run of `.ci/run` at a load average of 150.

**How it showed.** `ClientOperationsTest.delaysOnlyWritesBehindAnUnansweredRequest` counted 11 flushes, and allowed 10.

**Cause.** The test was wrong. The client earns one early flush for each 128 requests. The test sends about 125, and a slow run adds enough `PING`s to reach 128.
With a delay of 6 ms after each write, 20 of 20 runs had that one flush more. A cool-down of the node, the first guess, did not occur.

**Fix.** The limit includes the early flushes that the requests have earned. With that delay, 20 of 20 runs pass. It still fails if the client delays no request.

**Cost.** None.
