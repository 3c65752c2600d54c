# BK-30: `repair verify` fails after the upgrade from 0.1.0

Status: fixed

**Found by.** The independent tester of the fix of [BK-27](BK-27.md) (a model).

**How it showed.** Three nodes of 0.1.0 with different `storage.checkpoint_interval_ms` got random writes to 2,400 keys, with `tombstone.grace_ms=10000`.
About 40 s after the upgrade, `repair verify` still reported 20 problems, and 24 on 12269974.

With new data of that kind and equal watermarks, it still reported 15 problems 750 s after the start, which exceeds the default grace period. The `KV.LOCAL` contexts of 117 keys differed.
Reads through all three nodes kept returning the same values, apart from those with a TTL of seconds, which were not compared.
In 2 of 2 runs, verification still failed after `repair start`. After `repair start --full` it passed, and all contexts were equal.

**Likely cause.** A migrated range's bound depends on the replica's last checkpoint. A replica that replays a value without a TTL and its replacement makes the actor's range permanent.
One whose checkpoint has only the replacement, with a TTL, gives the range a finite bound. The second collects the expired version, and the first keeps it for ever.
Verification compares by key hash and finds that version. An ordinary repair compares only the time buckets above the watermark.
The unit test shows this mechanism. Those two writes alone passed verification on real processes in one run, so the complete trigger is not known.

**Options.** The replica with the later checkpoint cannot know the permanent bound, so the conversion has two ways to make the bounds equal.
Finite bounds everywhere discard the only record that keeps a backup from reviving the replaced value. Permanent bounds everywhere keep every expiring key for ever, which [BK-27](BK-27.md) tried and dropped.

**Fix.** After the migration, `Format1Resync` merges every key's metadata from the other replicas, once. Its list of pending partitions is durable, so it continues after a restart.
It lists all keys instead of comparing trees, because a tree shows a different bound only after one replica has collected the version.

**Tests.** `UpgradeTest.replicasMergeTheBoundsThatTheyMigrated` and `upgrade_leaves_replicas_different.py --random`. In one run each, a minute after the upgrade, 44 of 2,400 contexts differed and verification failed on 0.3.0. With the fix none differed, and it passed.

**Cost.** Each node lists each partition's keys twice, in the background. With 12,000 keys in 32 partitions on a busy machine, that took about 20 s. Verification can fail until it ends.
