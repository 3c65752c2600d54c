# BK-32: The upgrade from 0.1.0 keeps an expiring key that had a recent delete

Status: open

**Found by.** The independent tester of the fix of [BK-27](BK-27.md) (a model).

**How it showed.** Each key got a writer's value with a TTL, a delete with a context, and the writer's next value with a TTL, just before the upgrade.
With a TTL of 15 s and `tombstone.grace_ms=5000`, a backup still had 300 of 300 keys 55 s later. 12269974 did the same.

**Cause.** There are two.

- The decoder gives a tombstone without a writer the default grace period of 10 minutes, whatever the setting. On 12269974, the key is collected after that period, and the expected failure passes.
- Since f05c575e, the tombstone counts as a version without a TTL, so the writer gets a permanent delete entry. The entry and the key's last version then stay for ever.

**Why it is not fixed.** Format 1 does not record whether the deleted value had a TTL. If it had none, the stored state is the same, and without the entry a backup of 0.1.0 revives that value ([BK-27](BK-27.md)).
No conversion of that state satisfies both histories, and a revived value is worse than the space. A shorter bound for the tombstone would not remove the key, and was not tried.

**Tests.** `Format1ConversionTest.keyWithExpiringValuesAndRecentDeleteLeavesNothing` and `upgrade_keeps_expired_keys.py` are the expected failures.

**Cost.** One index row for each such key that was deleted in the last grace period before the upgrade.
