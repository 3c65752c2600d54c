# VE-56: The purge revived replaced values although the disks had room

Status: fixed, with a documented limit

**Found by** an audit of the documented limits. The independent versions tester (a model) showed it on 0.4.0.

**How it showed.** Cut-off fallbacks held sequence 5. Sequence 6 expired on the replicas and was [purged](../purge.md). After the partition, 50 of 50 keys showed sequence 5.

**Cause.** The purge started with the absence timeout, whatever the free space.

**Fix.** A node purges only once its store has two thirds of the space that it can use, or its disk is low. The share of the whole volume was rejected, since other files on a shared one would start the purge.
A replaced value can still return after a purge; [that limit](../purge.md#limits-that-any-purge-has) has a proof.

**Tests.** `PurgeTest.replacedValueOfAnIsolatedZoneStaysReplacedWhileTheDisksHaveRoom`. The other cases of that class now run on disks that are 70% full, as do five of seven seeds. The oracle has no excuse for the other two. Without the fix, seed 246 of `PURGES` failed.
`absent_nodes_fill_disks.py` now runs on volumes of 56 MiB, of which at least 18 stayed free in its first run. The key count rises and falls, so the script checks the disk use alone.

**Cost.** During a long outage, expired keys fill up to two thirds of each disk.
