# CL-28: Refunds let hedges and retries exceed their budget

Status: fixed

**Found by** a comparison of the documents with those of 0.2.0. The fix of [TI-6](TI-6.md) caused it.

**Cause.** Every resend that succeeded promptly was refunded. A node that refused or delayed a third of its requests therefore caused 33% of resends for ever, although 0.2.0 promises 5%.

**Fix.** Only failover is refunded, which 0.2.0 did not count at all.

**Tests.** `ClientFaultTest.limitsRetriesThatSucceedToTheBudget` failed without the fix.

**Cost.** Beyond the budget, such a request gets its node's error, as on 0.2.0.

## Statements of 0.2.0 that stay reworded

These are reasoned from the source.

| Statement | Now | Why |
|---|---|---|
| Retries after `UNAVAILABLE` share the budget. | The first one is failover, and can exceed it. | 0.2.0 did not count it either. It also promises that a read finds its quorum in a network partition, which can take a retry of a third of all reads. |
| A write without a writer is sent at most once. | At most one node runs it. | It moves only after a leaving node has refused it unstarted, so no application can see a duplicate. Otherwise a planned removal would fail writes ([CL-10](CL-10.md)). |
| A removed node answers data commands with `MOVED`. | Unordered connections get another error. | On 0.2.0 they got `UNAVAILABLE`. Its Java client takes `MOVED` for an unknown outcome and does not retry, so plain writes would fail. |
