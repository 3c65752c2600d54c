# CL-42: A `PING` ends a cool-down before the node's requests have failed over

Status: fixed

**Found by** one failure of `ClientFaultTest.coolsDownANodeThatAnswersOnlyPing` on a busy host. It was shown only with mock nodes.

**How it showed.** A node answered only `PING`. Part of a burst of 5,000 writes with a writer timed out there, although the other replicas were healthy.

**Cause.** Slow failovers are not refunded, so the budget ran out. The other requests move after 500 ms, but only from a cooled node, and a `PING` ended the cool-down after 250 ms.

That explains most failures, but not all. The test has other replicas that answer after 70 ms.

| Tried | Failed runs |
|---|---|
| No change | 20 of 20 |
| The cool-down lasts while an unfinished request has waited 250 ms without any result from the node | 3 of 20 |
| It lasts while the node has any unfinished request, and has given no result for 250 ms | 9 of 50 |

Neither change was kept. Both still needed another node in a better state.

**Fix.** Invariant: a request without any result from its node for 500 ms moves to a node that has given a result since it was sent, whatever the health of the two. The test then passed 20 of 20 runs.

**Test.** `ClientFaultTest.lostRequestsFailOverAfterAPingHasEndedTheCoolDown` is the test of that table.

**Cost.** Those resends need no budget, like those from a cooled node.
