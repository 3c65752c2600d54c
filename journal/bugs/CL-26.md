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

**Tests.** In `ClientDirectTest`, `countsVotesThatArriveAfterTheirNodesCountedAsSilent`, `quorumRefusalCoversAnEarlierValueButNoContext` and `asksAgainIfTheFirstRefusalHasNoQuorum` failed without the fix.
`ClientOperationTest` and `RefusedWriteTest.refusalOfAQuorumSaysSoAndNamesItsTerm` guard the terms.

**Cost.** The message can begin with `on two replicas, `. What [VE-8](VE-8.md) leaves open for the copies of one attempt applies to those of all attempts. Nodes of 0.2.0 send no such message.

## The unknown outcomes that remain

A build that logged every attempt ran on a busy host. Every sampled unknown outcome below belongs to a write that a higher sequence of its writer had already overtaken on a replica.

- **The demo with zipf keys** had 5 errors after its warm-up. All were writes of the shared keys' writers, with a context. Two replicas refused each, and the third had not, so its context could take effect. 0.2.0 reported `SUPERSEDED` there ([CL-1](CL-1.md)).
- **Plain writes beside a paused node.** One running replica stores the write and the other refuses it, so the coordinator answers `UNAVAILABLE` ([VE-8](VE-8.md)). A retry gets `SUPERSEDED`, but on an overloaded host
  the resend budget is spent. That ended 708 of 83,200 coordinated writes, and 251 in the demo's warm-up.

`java_superseded_write_was_read.py --direct`, at about 2,200 writes/s, then ran alternately on both releases, with about 90,000 writes per run:

| | Unknown outcome | `OVERLOADED` | `SUPERSEDED`, but read |
|---|---|---|---|
| 6 shared cores, 0.2.0 | 0, 0, 0 | 0, 0, 0 | 4, 1, 3 |
| 6 shared cores, 039099c3 | 0, 0, 0 | 0, 0, 0 | 3, 0, 0 |
| 2 shared cores, 0.2.0 | 0, 31, 0 | 0, 200, 48 | 211, 15, 28 |
| 2 shared cores, 039099c3 | 0, 0, 132 | 470, 46, 50 | 3, 7, 10 |

Nothing was changed, because these answers are true. Retries outside the budget would add false ones: a read had returned 8 of the 574 writes whose retry got `SUPERSEDED`.
Of that run's 100 such answers, 81 had two attempts, so the rule above causes most of what VE-8 leaves open. `HINTED` for a disputed write was rejected by reasoning, since only one node holds that write. [VE-8](VE-8.md#unknown-outcomes-on-busy-hosts) supersedes that.
