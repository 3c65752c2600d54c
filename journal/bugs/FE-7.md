# FE-7: A `START` consumer cannot pass an oversized key

Status: fixed

The independent feed tester (a model) found it on real processes. `KV.CHANGES` refused the cursor that its own `TOOLARGE` had advised.

**Cause.** The initial scan passed on the error of `KV.SCAN`, with a scan's cursor.

**Fix.** `PageReads` creates the error for both kinds of page. The scan reports it only when that key is the next one, so the cursor skips no other key.

**Tests.** `ChangeFeedTest.startOffersACursorThatSkipsOnlyAnOversizedKey` failed without the fix. `start_consumer_cannot_skip_oversized_key.py` passes.

**Cost.** None.
