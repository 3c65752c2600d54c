# VE-79: A longer retry of a preserved value got `OK` and was not stored

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** the independent core tester (a model). It came with the fix of [VE-74](VE-74.md); 0.4.0 answers `SUPERSEDED`.

**How it showed.** A fenced node returned with sequence 100 after sequence 1 had got `OK` with a TTL of 20 s. A retry of sequence 1 with a TTL of an hour, or none, got `OK`, and 60 of 60 keys lost it at the first expiry.

**Cause.** A replica that showed the preserved copy stored nothing for a retry. A dot's digest does not include the TTL.

**Fix.** Invariant: a retry of a preserved value is an ordinary retry of its copy. The replica moves it to the copy's dot, and merges it.
Its marker keeps the copy's stamp, because a successor that was stamped before the retry must still replace it.

A refusal of only the longer retries was rejected by reasoning: reads would show a write that got `SUPERSEDED`.
The moved retry has no context, which a tester's lead questioned. A dot's digest includes the context, so the first attempt has applied the same one (`LateMarkerTest.retryOfAPreservedValueKeepsItsContextApplied`).

## A retry that arrives by handoff or repair

The first fix did not move a retry that only fallbacks stored. The late marker replaced it, and the value expired with its first TTL.

A first attempt moved it in `EntryFetcher.isMissing` and in the repair path of `WriteRule`. It failed on a key with three more values of 900 kB, because `KeyTransfer` requests no value that the receiver covers.
`StateParts.isMissing` now counts such a retry as missing too, on the source and on the receiver. All three use `LateMarkers.addMovedRetries`, which moves only a version with a longer TTL than its preserved copy.

`LateMarkerTest.hintedRetryExtendsAPreservedValueOnlyWithALongerTtl` replaces the expected failure, and includes its case. Its two large, longer cases failed without the change of `StateParts`.
`hintedRetryRevivesNoPreservedValueThatWasDeleted` moves the retry on a replica that has missed a delete. This part was not run on real processes.

**Tests.** The three longer cases of `LateMarkerTest.retryExtendsAPreservedValueOnlyWithALongerTtl` and `CopyMergerTest.successorThatPrecedesALongerRetryReplacesThePreservedValue` failed without the fix. The script is `longer_retry_of_preserved_value_is_lost.py`.

**Cost.** None. No format changes.
