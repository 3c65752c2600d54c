# CL-64: A late report gets an unknown outcome from the Java client, with no fault

Status: fixed

**Found by.** An independent tester (a model).

**How it showed.** 44 of 317 lower sequences got `UNAVAILABLE` through the proxy, between the end of the higher one's grace period and the watermark. A node's port answered `SUPERSEDED`.

**Cause.** A replica answered such a direct write with no vote, which promises nothing. The client counted all three copies as possibly stored, and the coordinator's refusal covers only its own attempt.

**Fix.** The replica answers `ERR use a coordinator`. Released clients already take that as a certain refusal of one copy, wait for the others, and ask a coordinator.

A direct `SUPERSEDED` was rejected: a replica that is not caught up may have lost a restart that got `OK`, and only the coordinator checks that. `OVERLOADED` would have stopped all direct requests to the node for 400 ms.

**Tests.** `RefusedWriteTest.directWriteThatWaitsForTheWatermarkIsRefused` failed without the fix. `late_report_gets_unknown_outcome.py` passes.

**Cost.** None known. Such a write no longer suspends the direct writes of its partition.
