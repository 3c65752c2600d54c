# VE-50: Quorum reads hide a restarted sequence that got `OK`

Status: open

**Found by** [the promise check](../promise-check.md#the-check-of-040) on a7ae4400, in one key of one run with `tombstone.grace_ms=20000`.

| Second | Event |
|---|---|
| 0 | In a network partition, sequence 2^40 with a TTL of 1 s gets `HINTED`. |
| 35 | About 4 s after a one-way partition has healed, sequence 2 gets `OK`. |
| 36 to 165 | Eleven quorum reads return no value. The change feed shows it with the source `STALE`. Sequences 5 and 9 get `HINTED`. |
| 271 | The final quorum read returns sequence 9, so no value was destroyed. |

**Likely cause,** from the code. Two replicas that lack the hinted sequence accept the restart. Once a read also sees the higher sequence, `EarlyRestarts` hides the restart
until the watermark passes. Its invariant covers only a restart that got `OK` beside the higher sequence.

**Test.** `RefusedWriteTest.restartThatGotOkIsReadAfterAHintOfTheHigherSequenceArrives` is expected to fail.
