# BK-24: A restore of a key over 2 MiB revives replaced values

Status: open (not reached)

**Found by.** The independent tester of the backup fixes (a model).

**How it showed.** 4 of 4 keys kept values that contexts had replaced, in two runs. That also happens on 0.2.0 for two backups in order; for a failback it is new.

**Cause.** By reading: such a key is restored in parts, and each is treated as the whole key, but its floors and import records come only with the last. The fix of [BK-13](BK-13.md) lifts the earlier parts' values above the floor. That fix stays, because it ended a loss.

**Fix.** None was built. Each part could carry the whole key's metadata.

**Tests.** `large_key_restore_revives_replaced_values.py` is the expected failure.
