# VE-63: A retry during a partition brought back a value that its writer had deleted

Status: fixed for the retry; the limit is redefined by the contract

**In 0.5.0.** The retry that stayed after a retried delete is gone: `EndedSequenceTest.retriedDeleteRemovesTheRetry…` passes. An unacknowledged higher sequence now always replaces a restart within its period, which is the contract and no fix. See [the merge rule](../merge-rule.md).

**Found by** the independent versions tester (a model). It came with the fix of [VE-55](VE-55.md).

**How it showed.** Sequences 4 and 5 got `OK` on one side of a partition. The other side took sequence 6 with a TTL, and a retry of sequence 4 after that period. Afterwards 100 of 100 keys showed sequence 4.

**Cause.** `LateMarkers` took marker 5 for late, because the ended sequence 6 had replaced it, and preserved the retry. That rule is meant for a marker that no quorum read could see.

**The first fix** applied the rule only to a marker that a fallback delivered. The source's role was a wrong guess in both directions:

- A fallback can deliver a write that got `OK` or `HINTED`. The retry was then still preserved.
- A marker that only one replica held removed a `HINTED` restart that a read had shown.

**Fix.** Invariant: the rule applies only to a write that was never acknowledged. Before a replica preserves a version by it, `HolderCheck` asks all other holders of the key.
It needs [evidence about each](VE-77.md), none may have a state that removes the version, and the replicas without the marker must be a caught-up quorum. Otherwise the higher sequence wins, as it would without the ended one.

| Option (reasoned) | Why not |
|---|---|
| Delete the rule | That reopens [VE-9](VE-9.md) for every hint. |
| Preserve only if the marker was stamped after the ended sequence | An unacknowledged earlier write would remove a shown restart, and a retry of a delete can have a later stamp. |
| Defer the batch until all holders answer | One dead fallback would stop handoff and repair for the other keys. |

## Why the rest has no fix

Replica A holds sequence 6, which has ended, and a later request with sequence 4. Node C brings sequence 5, a delete. A third holder B is down, and has delivered nothing since sequence 5.

| History | B holds | Sequence 4 is | Right result |
|---|---|---|---|
| 1 | Sequence 5, which was acknowledged | A retry of the deleted value | It is removed. |
| 2 | Sequence 4, which a read has shown | A restart | It stays. |

A and C have the same states in both, and B's disk may never return. A read leaves the choice to repair ([VE-76](VE-76.md)).
Promise 2 decides for removal: promise 1 allows a higher sequence to replace a lower one that was acknowledged during a fault. The alternative is to show no such restart, which was [VE-55](VE-55.md).

**The second fix was incomplete.** The answer of a fallback with an empty disk counted, and the retry stayed, which 0.4.0 removed. So did that of an old disk, or of a replica that had caught up, and a banned holder was not asked.
[VE-77](VE-77.md) has the fix. `hintedDeleteRemovesTheRetryAfterTheLossOfOneOfItsDisks` and the four cases of `…AfterTheLossOfItsOtherCopy` failed without it.

**Tests.** `EndedSequenceTest`: four of its tests failed with the first fix. It and `CopyMergerTest` each have an expected failure for history 2. The script is `retry_in_partition_revives_deleted_value.py`.

**Cost.** Two round trips for each key with such a conflict, 16 at a time, and at most one timeout of 1 s per batch.
A shown restart no longer survives the hint of a higher sequence that got `HINTED`, or one that arrives while such a holder is down.

## Review of the documented limit

A reviewer (a model) that did not write it compared `docs/data-model.md` with that of 0.4.0. **The limit narrows no promise**, and its row stays among the limits.
0.4.0 let a higher sequence replace a lower one "also after the TTL and grace period if a member was unreachable in between", which includes every case of today's limit. The two histories above are a valid proof for a holder that is down, and for a write on two nodes.

The rewrite had also dropped two promises without a proof, and both are restored. A lower sequence that arrives after the watermark has passed is as safe as any other write, and one that got `OK` is in every quorum read until it is replaced.
[VE-78](VE-78.md) breaks the second, and is among the open bugs.
