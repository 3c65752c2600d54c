# CL-34: The Java client read arrays after their future had completed

Status: fixed

**Found by** the independent clients tester (a model).

**How it showed.** A loop wrote from one buffer with `put(...).orTimeout(8, MILLISECONDS).join()` while a node was paused. 463 values on 1,500 keys belonged to another key.

**Cause.** The manual allowed the reuse of an array once its future had completed. The caller can complete that future, and a queued send or a resend encoded the array afterwards.

**Fix.** Every public method copies its arrays before it returns. A check of the future before each send would still race with the caller.

**Tests.** `ClientFaultTest.resendsTheOriginalBytesAfterTheCallerHasReusedItsArrays` failed without the fix. `completed_future_still_reads_arrays.py` passes.

**Cost.** One more copy of each key and value, which was not timed. Older clients keep the bug.
