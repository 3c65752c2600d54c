# CL-26: A late Java write that was sent twice got an unknown outcome

Status: fixed

**Found by** the independent time-limit reviewer (a model). The fix of [CL-1](CL-1.md) and [CL-7](CL-7.md) caused it.

**How it showed.** `bin/weir demo --distribution zipf` had 354, 24 and 699 errors, against 0, 0 and 1 on 0.2.0.

**Cause.** The first guess was an unanswered attempt. A build that logged every attempt had 583 such failures, and the sampled ones had other causes:

1. The client stopped waiting for replicas after 45 ms of silence, and then ignored their votes. The write had its quorum, so the true answer was `OK`.
2. One attempt got `UNAVAILABLE` or no vote, and a quorum refused the next. The client could not tell that refusal from one that covers only its own attempt.

**Fix.** No replica's reply to a write is ignored. A coordinator's message says when a quorum holds a higher sequence, with the shortest term among those replicas, and the client applies `SupersededRule` to all its attempts.
A stored context is never covered (CL-1), a refusal because of a context counts for no quorum, and the client still waits for active attempts (CL-7).
That left 5 errors in a demo run at 10,000 writes/s on a busy host. The sampled ones were refusals without a quorum, so the client now asks one more coordinator. The demo was not repeated after that.

An unknown outcome remains where it is true: for a write with a context and a lost attempt, or if a silent coordinator can outlast a marker that ends.

**Tests.** In `ClientDirectTest`, `countsVotesThatArriveAfterTheirNodesCountedAsSilent`, `quorumRefusalCoversAnEarlierValueButNoContext` and `asksAnotherCoordinatorIfTheFirstRefusalHasNoQuorum` failed without the fix.
`OperationTest` and `RefusedWriteTest.refusalOfAQuorumSaysSoAndNamesItsTerm` guard the terms.

**Cost.** The message can begin with `on two replicas, `. What [VE-8](VE-8.md) leaves open for the copies of one attempt applies to those of all attempts. Nodes of 0.2.0 send no such message.
