# BK-31: The upgrade from 0.1.0 leaves a delete entry on some replicas only

Status: fixed

**Found by.** The independent tester of the fix of [BK-27](BK-27.md) (a model). That fix, f05c575e, caused it.

**How it showed.** A value without a writer had replaced another, and 0.1.0 had collected its expired sibling. After the upgrade, the `KV.LOCAL` contexts of 200 of 200 keys differed between the replicas, also after `repair start`. `repair verify` passed.

**Cause.** A replica that replayed the sibling's write created a delete entry for its actor, and kept it when it replayed the collection. A replica with a later checkpoint never created it.

**Fix.** `Format1Replay.collectState` drops the entry once the actor's range is permanent and has no version with a TTL. That range covers the same writes.
The entry of a finite range stays, because nothing else records those writes.

**Tests.** `Format1ConversionTest.replayedCollectionOfExpiredSiblingEqualsMigrationOfLaterCheckpoint` and `upgrade_leaves_replicas_different.py`. In the script, 200 contexts differed without the fix and 0 with it, in one run each.

**Cost.** None.
