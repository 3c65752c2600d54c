# BK-32: The upgrade from 0.1.0 keeps an expiring key that had a recent delete

Status: documented limit

**Found by.** The independent tester of the fix of [BK-27](BK-27.md) (a model).

**How it showed.** Each key got a writer's value with a TTL, a delete with a context, and the writer's next value with a TTL, just before the upgrade.
With a TTL of 15 s and `tombstone.grace_ms=5000`, a backup still had 300 of 300 keys 55 s later. 12269974 did the same.

**Cause.** There are two.

- The decoder gives a tombstone without a writer the default grace period of 10 minutes, whatever the setting. On 12269974, the key is collected after that period, and the expected failure passes.
- Since f05c575e, the tombstone counts as a version without a TTL, so the writer gets a permanent delete entry. The entry and the key's last version then stay for ever.

**Proof of the limit.** Take two histories on 0.1.0: a writer puts sequence 1, a context deletes it, and the writer puts sequence 2 with a TTL. Sequence 1 has a TTL in the first history only.
That release kept only a writer's highest sequence, and a tombstone has no field about what it deleted. Once the log is cleaned, both histories leave the same state on every replica.
In the second, a backup from before the delete holds sequence 1 for ever, and only a permanent record of the delete keeps a restore from reviving it ([BK-27](BK-27.md)).
A conversion that frees the key in the first history therefore revives a deleted value in the second. Weir keeps the record.

**Tests.** `Format1ConversionTest.keyWithExpiringValuesAndRecentDeleteKeepsItsDeleteEntry`. `upgrade_keeps_expired_keys.py` runs the second history with its restore, and checks that keys without a delete leave nothing.

**Cost.** One index row for each such key that was deleted in the last grace period before the upgrade.
