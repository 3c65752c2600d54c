# CL-28: Refunds let hedges and retries exceed their budget

Status: fixed

**Found by** a comparison of the documents with those of 0.2.0. The fix of [TI-6](TI-6.md) caused it.

**Cause.** Every resend that succeeded promptly was refunded. A node that refused or delayed a third of its requests therefore caused 33% of resends for ever, although 0.2.0 promises 5%.

**Fix.** Only failover is refunded, which 0.2.0 did not count at all.

**Tests.** `ClientFaultTest.limitsRetriesThatSucceedToTheBudget` failed without the fix.

**Cost.** Beyond the budget, such a request gets its node's error, as on 0.2.0.

## Two promises that had been reworded

The first fix of [CL-10](CL-10.md) resent a write without a writer after a leaving node had refused it, and answered unordered connections with `OVERLOADED`. Both changes are undone.

| Promise of 0.2.0 | How it holds |
|---|---|
| A write without a writer is sent at most once. | A node sends a `RoutingNotice` when its removal starts, so the client avoids it in advance. |
| Hedges and retries share a budget of 5%. | Failover and the first retry after `UNAVAILABLE` can exceed it, as the client's reference of 0.2.0 says. |
| A removed node answers data commands with `MOVED`. | It gives no other answer on any connection. 0.2.0 gave unordered ones `UNAVAILABLE`. |

The released Java clients fail a plain write after `MOVED`, and their handshake equals that of any other unordered client. A removed node therefore closes such a connection instead of answering,
for the 15 s in which their topology can still list it. They then move their idempotent requests and refresh.

**Tests.** `RoutingNoticeTest` and `ClientFaultTest.movesOnlyIdempotentWritesThatALeavingNodeRefuses` failed without the fix. `node_removal_fails_java_writes.py` still fails 0 of 6,600 writes.

**Cost.** A write without a writer is refused, and not stored, if it reaches a node that is shutting down, as on 0.2.0.
The independent tester of the fix (a model) counted 4 to 7 per `SIGTERM`, against 11 to 16 on 0.2.0. The same refusal follows if a removal overtakes its notice, which takes up to 100 ms, or if the node runs 0.2.0.
