# TI-6: The Java client multiplied the load of nodes that were short of CPU time

Status: fixed

**Found by.** The independent liveness tester (a model).

**How it showed.** Nodes counted twice the offered writes. The new `resends_pile_up_on_throttled_nodes.py` shows it with four nodes that are stopped for up to 200 ms at a time.

**Cause.** Failover after 45 ms of silence, the fallback of direct requests and the first retry after `UNAVAILABLE` were outside the budget. They assume that the first attempt is lost, but a slow node runs it too.

**Fix.** Every resend draws on the budget, and is refunded only if it succeeds promptly. A reserve is kept for failover, so hedges cannot use it up.
Without budget, a write is sent again only if its attempt can give no result: its connection is lost, its node is leaving or has coordinated nothing for 500 ms, or its direct attempt has ended.
Refusing that last fallback would fail writes that a coordinator can store, so the client starts no direct request for 5 s instead. A read keeps its first retry after `UNAVAILABLE`, which finds the quorum in a network partition.

| 60,000 writes, one run each | Resends of 0.2.0 | Failures | Resends now | Failures |
|---|---|---|---|---|
| Direct | 88,675 | 40 | 6,788 | 0 |
| Coordinated | 61,506 | 0 | 7,211 | 0 |

At first the reserve was refilled before hedges could resume, and a request on a frozen node was considered for failover only once. A run with one frozen node then timed out 34 of 60,000 writes.
The reserve now takes only the overflow, and failover revisits a request until it completes. That run then had no failure, and the table's runs had 6,028 and 8,096 resends with 3 and 2 failures, at a load average of 110.
`HedgePolicyTest.hedgesResumeBeforeTheReserveIsRefilled` and `ClientFaultTest.movesAWriteOffAFrozenNodeAgainAfterItsFailoverIsRefused` failed before that.

The independent reviewer of the client fixes (a model) saw 160 writes fail at an isolated node, in 1 of 7 isolations. A write's first retry after `UNAVAILABLE` therefore needs no budget if its node's last result is 500 ms older than the next node's.
`ClientFaultTest.retriesMoreWritesThanTheBudgetWhenOnlyOneNodeFails` failed before that.

The control of 0.2.0 had 97 resends. Of the remaining ones, 5,000 are the 5% and the burst.

**Tests.** `ClientFaultTest.limitsRetriesOfWritesWhenEveryNodeMissesItsDeadline` and `ClientDirectTest.stopsDirectAttemptsWhoseFallbacksExceedTheBudget` failed before the fix. `movesMoreThanTheBudgetOffAFrozenNodeWhenTheOthersAreSlow` guards the failover that must stay.
The script's first run after the fix failed 47,979 writes, because three nodes got a termination signal, 0.2 s after the shell that had started the run ended. Their logs show a clean shutdown.
The tester's run of 36 nodes, which had not recovered 75 s after a fault, was not repeated.

**Since 0.5.0,** the suspension of 5 s is gone with its test. [Load selects no coordinator](../client-overload.md), so there are no such fallbacks to limit.

**Cost.** With the budget spent, requests leave a frozen node after up to 500 ms, and a write that gets `UNAVAILABLE` from a node that serves others is not retried.
