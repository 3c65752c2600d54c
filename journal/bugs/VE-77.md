# VE-77: An unacknowledged write removes a restart that got `OK` while a fallback is down

Status: open

**Found by** an independent tester (a model). 0.4.0 loses these values too. The first fix of [VE-63](VE-63.md) kept them, but revived deleted values.

**How it showed.** One fallback alone stored sequence 5. Sequence 6 with a TTL ended, and sequence 1 got `OK`. The fallback returned while the other one was down, and 100 of 100 keys lost sequence 1.

**Cause.** The fallback that is down may hold the second copy of sequence 5, so `HolderCheck` lets it win. Promise 1 allows that, because the writer did send a higher sequence.
But that fallback had delivered all its hints long after sequence 5 was stamped, so the [proof](VE-63.md#why-the-rest-has-no-fix) does not cover this history.

**Fix.** None was built.

| Option (reasoned) | Why not |
|---|---|
| Ignore a fallback that does not answer | A retry then revives a value whose delete got `HINTED` (`EndedSequenceTest.hintedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown`). |
| Defer the key until the fallback answers | Its hint stays undelivered, so backups fail and the feed stops while one node is down. |
| Skip a fallback whose delivery has passed the marker's stamp | This is the fix to try. Replicas know only the minimum over all members, which the cut-off fallback stalls, so it needs a new message. |

**Test.** `down_fallback_loses_ok_restart.py` is expected to fail.
