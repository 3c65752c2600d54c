# Values that a read returns and an answer then takes back

This supersedes "A restart that no replica checked" in [superseded-writes.md](superseded-writes.md).

## A refused write that was read

Two replicas refuse a write for a higher sequence, and the third has stored it. A read can merge that copy with the state that one of the two had
before the higher sequence. The write then got `SUPERSEDED` although a client had its value ([VE-8](bugs/VE-8.md)).

| Option | Outcome |
|---|---|
| `SUPERSEDED` only if no copy exists | Built earlier. 5 of 7,995 late writes got `UNAVAILABLE` with no fault and no read. |
| Reads write a single copy back before they return it | Reasoned. Each read that races a write needs another round trip, and released clients decide direct reads themselves. |
| Only the refusing replicas report recent reads | Reasoned. `GET`, `PUT 2`, `PUT 1` would lose its `SUPERSEDED` whenever the third replica is slow. |
| Only the storing replica reports them | Reasoned. Every refusal would wait for the slowest replica. |
| **Each refusal reports both** | Chosen. |

A replica remembers for 4 to 8 s which keys and writer positions it gave to reads (`RecentReads`). A write of which a copy may exist is `SUPERSEDED` in two cases:

- Two replicas had the higher sequence in all their recent reads. Every quorum includes one of them.
- All replicas have refused it, and none has served it. The coordinator sends it again to a replica that stored it, which refuses once the higher sequence arrives.

Otherwise the write counts as having preceded the higher sequence, and gets `HINTED`, after at most 200 ms. `OK` would be true as well, but clients take `OK` for a lower sequence
as the sign that the key has forgotten the higher one. A read that is loading a value when its replica refuses that value starts again.
A direct refusal has a vote only in the first case, so the released clients follow the rule unchanged, up to a `timeout` of 2 s. The new client enforces that age.

A copy whose marker outlasts the higher sequence has an effect too, and used to get `UNAVAILABLE`. The coordinator now merges the marker into the refusing replicas, and answers `HINTED`.

**Cost.** A read makes two insertions into a table of at most 6 MiB, of which there are two. The table is full at about 49,000 distinct keys a second on a node.
The node then reports every value as read, as it does for 4 s after a restart. A refused write of which no copy exists is `SUPERSEDED` regardless.
If an earlier attempt of the Java client had an effect and its retry is refused, the outcome is unknown. It used to be a false `SUPERSEDED` where that effect was a read.

## A restart that was read and then replaced

Fallbacks store a restarted sequence before the watermark has passed the old marker. A write that the marker still covers can then arrive, replace the restart by its
own marker, and leave the key empty ([VE-9](bugs/VE-9.md)). That write can be on a member that is down, so the others cannot rule it out.

| Option (reasoned) | Outcome |
|---|---|
| Keep the restart as a value without a writer | A marker has no horizon, so the covered write looks like a successor that a context has deleted. That delete would be undone. |
| Give the restart an implicit epoch | It changes the format of markers, and a replica that lacks the old marker has already dropped the value. |
| Also refuse the restart's successors | The writer would learn of it. But a replica whose watermark is one exchange behind would refuse the successors of a visible restart for a whole outage. |
| **Quorum reads hide it until a replying replica is complete beyond the old bound** | Chosen (`EarlyRestarts`). |

Hiding had been rejected, because an erased replica could hide a write that got `OK`. That guess was wrong: `OK` needs two replicas that are complete beyond the bound,
and a refilled replica adopts its source's complete time. `OldWriteTest.restartThatGotOkStaysVisibleAfterEachReplicaIsRefilled` erases all three in turn.
A context does not cover a hidden value. `STALE` reads and backups still have it.

**Cost.** Such a restart and its successors get `HINTED` and stay hidden for as long as the key remembers the higher sequence, and so while a member is down. 0.3.0 showed them.
The higher sequence can still replace them in that time, as it does any lower sequence that a fallback acknowledges.
If the higher sequence itself reached no quorum for a whole grace period, a restart can get `OK` first. The late sequence then hid it until the watermark passed, which [VE-50](bugs/VE-50.md) supersedes.

## Copies that the coordinator does not see

An independent tester (a model) pipelined a lower sequence without a TTL behind a higher one with a TTL. Just after a replica was paused, 9 of 13,177 such writes got `UNAVAILABLE` instead of `HINTED`.
Without the pause, 0 of 23,206 did. The coordinator merged the marker only if a replica had reported a copy, and a paused one reports nothing.
It now merges the marker whenever a copy may exist. In the simulator, 2,400 of 6,000 such writes around a pause got `UNAVAILABLE` before, and none after.

A direct attempt of the Java client is such a copy too, which supersedes the unknown outcome above. After a refusal that covers no other attempt, the client sends one more, with `ATTEMPT 2`.
The coordinator then counts one possible copy from the start. Sending the option with every retry would save that round trip, but 0.3.0 refuses it.
The outcome stays unknown if the first attempt is over 2 s old, or if the key may forget the higher sequence before a concurrent attempt is stamped.

**Tests.** The `retryOfACopy…` cases and `copyThatMayOutlastTheHigherSequenceOnAPausedReplicaIsAcknowledged` of `RefusedWriteTest`, and `ClientDirectTest.retryOfAnInconclusiveRefusalAnnouncesTheEarlierAttempt`.
