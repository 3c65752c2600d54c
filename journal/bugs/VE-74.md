# VE-74: A retry of a preserved value got `SUPERSEDED`

Status: fixed

**Found by** the independent core tester (a model), as a lead that was seen once.

**How it showed.** An old disk returned with sequence 50 after sequence 1 had got `OK`. Reads showed both, but a retry of sequence 1 was told that it is replaced.

**Cause.** The [preserved value](../restarted-sequences.md#a-preserved-value) has another dot, so the retry met only the late marker.

**Fix.** A replica that shows the copy answers the retry and its sequence check as for any write that it holds. It first stored nothing, which was [VE-79](VE-79.md). Once a later sequence has replaced the copy, the retry is refused again.
A copy that 0.4.0 left without a writer is not recognized.

**Test.** `LateMarkerTest.retryOfAPreservedValueGetsOk` failed without the fix.

**Cost.** None. No format changes.
