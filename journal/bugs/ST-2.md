# ST-2: One corrupt value drops the intact siblings and deletes of its key

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** A node held the last copies of a value and of a delete. One corrupt byte in an older sibling of each key lost the value, and brought the deleted one back.

**Cause.** `DataLossTracker.dropKey` replaced the whole state with the empty one, even if the corrupt value had expired.

**Fix.** Invariant: corruption costs one version. The other versions stay with their own markers, and a corrupt value that has expired on both clocks becomes `EXPIRED` and is no loss.

The markers that contexts added are harder, because a vector does not say which write added one. These designs were considered, and only the last was built:

| Design | Verdict |
|---|---|
| A version kind "payload lost" that repair spreads | Rejected. If the only copy of an unacknowledged write is corrupt, its marker replaces the acknowledged value on every replica, and the key is unreadable for good. |
| Keep every marker but the corrupt version's own | Rejected. The context of that lost write would still empty the key. |
| Keep only the intact versions' own markers | Rejected. The last copy of an acknowledged delete with a context loses its effect. |
| The same, and withhold the other markers until the key covers the lost version again | Chosen (`WithheldMarkers`). They are saved in each checkpoint, and forgotten when the watermark passes the key's versions. |

The withheld markers are limited to 16 MiB, about 80,000 keys. Beyond that, a key's context markers come only from its other replicas.
A drop is still not logged: after a crash before the next checkpoint the value is latent damage again, which the next read or the scrub finds.
The same mistake in the replay of a damaged commit is ST-18.

**Tests.** `CorruptionTest.keepsSiblingsAndDeletesOfCorruptValueAcrossRestart`, `contextOfLostValueReplacesNothing` and `corruptValueThatHasExpiredIsNoLoss` failed before the fix. `corrupt_value_drops_intact_siblings.py` passes.

**Cost.** The checkpoint manifest has a new field (format 3). Each index update checks whether one map is empty.
