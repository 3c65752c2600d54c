# VE-50: Quorum reads hid a restarted sequence that got `OK`

Status: fixed

**Found by** [the promise check](../promise-check.md#the-check-of-040) on a7ae4400, in one key of one run with `tombstone.grace_ms=20000`.

| Second | Event |
|---|---|
| 0 | In a network partition, sequence 2^40 with a TTL of 1 s gets `HINTED`. |
| 35 | About 4 s after a one-way partition has healed, sequence 2 gets `OK`. |
| 36 to 165 | Eleven quorum reads return no value. The change feed shows it with the source `STALE`. Sequences 5 and 9 get `HINTED`. |
| 271 | The final quorum read returns sequence 9, so no value was destroyed. |

**Cause.** The horizon passes the higher sequence's bound before its hint is delivered. Two replicas that lack it accept the restart. Once a read also saw the higher sequence, `EarlyRestarts` hid the restart
until the watermark passed. The merged state was the same as for a restart that only fallbacks had stored.

**Fix.** Invariant: no merge hides a value that a replica's copy shows, or the write that replaces it. Whoever merges such a copy with the higher sequence adds a *flag*, a tombstone derived from the marker.
A flagged marker hides nothing. The flag has the marker's bound, and needs no new format.

| The two meet in | Flagged by |
|---|---|
| A store, by handoff, repair, transfer, restore or a write's context | `WriteRule`, in the same step and in every replay |
| A quorum read, range, feed page or backup | The coordinator, from the copies |
| A sync, where only the source lacks the higher sequence | `EntryFetcher`, before a refilled replica or a transfer target counts |

Three related cases follow from the invariant. A restart whose context replaced another writer's value is shown, and so is a restored one. A marker of 0.3.0 hides nothing, because replicas of that release add no flags.
A restart whose own context brings the higher sequence gets `HINTED`.

| Rejected by reasoning | Reason |
|---|---|
| No `OK` while the complete time lags the horizon by a grace period | After every long outage, all first writes of a key would get `HINTED`. |
| A flag on the restart | Its hidden successor would replace it. |
| No hiding | That reopens [VE-9](VE-9.md). |

**Cost.** A replica that missed the higher sequence, or is being refilled, can flag a restart that got only `HINTED`. It is then shown, as in 0.3.0.

**A hint during a refill.** The first fix flagged only when a sync compared the key. A hint that arrived between that comparison and the fetch left the refilled replica without a flag, and a quorum without the source hid the restart.
The store now gets a replica's state as `Origin.REPLICA_COPY`, and flags in the step that merges it. A second comparison after each fetch was rejected, because it costs a lookup for every refilled key. Only a key that arrives in parts gets one.
The first test passed without the fix: a catch-up repeats a pass that began in the node's first seconds. `refilledReplicaShowsARestartIfAHintArrivesBetweenTheComparisonAndTheFetch` delays the pass.

**Tests.** `LateSequenceTest` and `EarlyRestartsTest`. The profile `LONG_OUTAGES` now delays handoff while writers restart. The oracle had excused the read, since the higher sequence *may* replace the restart.
It now rejects a read that lacked a value which remains after convergence. Without flags, 2 of 150 seeds failed (7000014 and 7000103), and none with them.

## A lower sequence during the same partition

The first expected-failure test did not reproduce this bug. It wrote sequence 2 while the fallbacks were still cut off. No horizon advances then, so that write's horizon was 11 s below the bound.
The hint *replaced* it, and no read hid anything. That is the order of sequences: the key remembers the higher one until the watermark passes it, and promise 1 says that a node without the key's state can acknowledge a lower one.
`LateSequenceTest.higherSequenceReplacesALowerOneThatWasWrittenDuringTheSamePartition` has this history. The promise check allows it only if both writes fall into one period that `--partition` declares, and only in reads that end after that period.

| Way to keep that write, rejected by reasoning | Reason |
|---|---|
| Refuse it | The replicas cannot tell it from a key's first write, which must succeed while two fallbacks are unreachable. |
| Compare the bound with its stamp | Two fallbacks whose clocks lag by a grace period give the same stamps to a higher sequence that is written *after* it. That one must replace it. |
| Keep it without a writer, as `LateMarkers` does | A marker does not say what replaced its value. A replica that missed a later delete by context would revive the value. |
