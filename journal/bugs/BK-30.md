# BK-30: `repair verify` fails after the upgrade from 0.1.0

Status: open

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

**Why it is not fixed.** No change was tried. The replica with the later checkpoint cannot know the permanent bound, so the conversion has two ways to make the bounds equal.
Finite bounds everywhere discard the only record that keeps a backup from reviving the replaced value. Permanent bounds everywhere keep every expiring key for ever, which [BK-27](BK-27.md) tried and dropped.
An automatic full repair after the migration would avoid both, and needs new durable state.

**Tests.** `Format1ConversionTest.replicasWithDifferentCheckpointsCollectTheSameVersions` is the expected failure. It also fails on 12269974.

**Cost.** A full repair after the upgrade.
