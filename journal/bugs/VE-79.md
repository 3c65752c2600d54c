# VE-79: A longer retry of a preserved value got `OK` and was not stored

Status: partly fixed

**Found by** the independent core tester (a model). It came with the fix of [VE-74](VE-74.md); 0.4.0 answers `SUPERSEDED`.

**How it showed.** A fenced node returned with sequence 100 after sequence 1 had got `OK` with a TTL of 20 s. A retry of sequence 1 with a TTL of an hour, or none, got `OK`, and 60 of 60 keys lost it at the first expiry.

**Cause.** A replica that showed the preserved copy stored nothing for a retry. A dot's digest does not include the TTL.

**Fix.** Invariant: a retry of a preserved value is an ordinary retry of its copy. The replica moves it to the copy's dot, and merges it.
Its marker keeps the copy's stamp, because a successor that was stamped before the retry must still replace it.

A refusal of only the longer retries was rejected by reasoning: reads would show a write that got `SUPERSEDED`.
The moved retry has no context, which a tester's lead questioned. A dot's digest includes the context, so the first attempt has applied the same one (`LateMarkerTest.retryOfAPreservedValueKeepsItsContextApplied`).

## What remains

A retry that only fallbacks store is not moved. The late marker replaces it, like any lower sequence that got `HINTED`, and the value expires with its first TTL. `LateMarkerTest.hintedRetryExtendsAPreservedValue` is expected to fail.

**Attempt, not kept.** `EntryFetcher.isMissing` and the repair path of `WriteRule` moved each version that expires after its preserved copy. That passed the test, also with a hint that waited 40 s.
It failed on a key with three more values of 900 kB: `KeyTransfer` requests no value that the receiver covers. By reading, such a key then always counts as missing, which fails a verification.
A complete fix must also move the retry in `PartRequest`, on the source. It changes every repair merge, and no tester had time for it.

**Tests.** The three longer cases of `LateMarkerTest.retryExtendsAPreservedValueOnlyWithALongerTtl` and `CopyMergerTest.successorThatPrecedesALongerRetryReplacesThePreservedValue` failed without the fix. The script is `longer_retry_of_preserved_value_is_lost.py`.

**Cost.** None. No format changes.
