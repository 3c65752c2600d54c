# CL-42: A `PING` ends a cool-down before the node's requests have failed over

Status: open (tried)

**Found by** one failure of `ClientFaultTest.coolsDownANodeThatAnswersOnlyPing` on a busy host. It was shown only with mock nodes.

**How it showed.** A node answered only `PING`. Part of a burst of 5,000 writes with a writer timed out there, although the other replicas were healthy.

**Cause.** Slow failovers are not refunded, so the budget ran out. The other requests move after 500 ms, but only from a cooled node, and a `PING` ended the cool-down after 250 ms.

That explains most failures, but not all. The test has other replicas that answer after 70 ms.

| Tried | Failed runs |
|---|---|
| No change | 20 of 20 |
| The cool-down lasts while an unfinished request has waited 250 ms without any result from the node | 3 of 20 |
| It lasts while the node has any unfinished request, and has given no result for 250 ms | 9 of 50 |

The cause of the remaining failures was not found, and neither change was kept. Cooling down a healthy node that has a request without any result for 500 ms was not tried.

**Test.** `ClientFaultTest.pingEndsNoCoolDownWhileRequestsAwaitTheirFailover` is an expected failure. `coolsDownANodeThatAnswersOnlyPing` can still fail on a busy host.
