# BK-4: Restoring a 0.1.0 backup destroys newer writes

Status: fixed, with a documented limit

**In 0.4.0.** [Origins](../origins.md) replace the fixes and the quorum lookup below. The writers of each backup of format 1 have their own origin. The proof below still holds, and Weir restores the value: `RestoreRuleTest.keyThatFormat1HadForgottenCountsAsLost`.

## Up to 0.3.0

The independent operator tester (a model) found it on real processes. 100 of 100 live values vanished.

**Cause.** A marker whose bound had passed long ago entered the cluster, and covered versions with the horizon 0. Its bound also assumed the default grace period.

**Fix.** The command tells the nodes that a page has format 1, and they apply the conversion of [BK-2](BK-2.md). A marker whose bound has passed does not enter; it only removes
the values that were written before that bound ([BK-5](BK-5.md)). Format 1 also forgot deleted values, so a backup's writer is left out if its own cluster holds a later, lower sequence.

**Tried.** With the fix of BK-2 alone, the script still failed.

**Tests.** `RestoreModelTest.backupsOfFormat1RemoveNoValueAfterTheUpgrade` and `RestoredStateTest`; BK-5 has the results without the fix. `restored_tombstone_destroys_migrated_value.py` passed (one run).

**Cost.** As for BK-5.

**After the fix.** The independent backup tester (a model) found three more failures. The later of two backups was skipped, because the comparison used the timestamp that the first restore had set; it now uses the write time.
A replica that was being refilled lacked the restarted sequence, and its delta destroyed 63 of 200 values; a copy that does not count now refuses the page. Both fixes have a test that failed without them, and a script that passed once.
The third failure, of backups in reverse order, is part of [BK-9](BK-9.md).

**A replica that missed the write.** One that counts could still derive such a delta. `PageRestore` now looks the keys up on a quorum first, and each replica merges those states with its own.
Invariant: no delta is derived without a write that got `OK` before its page. A node of 0.2.0 gets the deltas for the quorum's states.
`BackupTest.valueThatFormat1HadDeletedSparesRestartedSequenceThatOneReplicaMissed` failed without it. It costs a round trip and a second metadata read for each page; the speed was not measured.

## Why no fix is possible

The deleted value itself returns if 0.1.0 had collected its delete. That release kept nothing of such a key, so the key equals one that was lost, which a restore must bring back.
`RestoredStateTest.valueThatFormat1HadForgottenStaysDeleted` is the expected failure.
A delete that it had not collected at the upgrade is [BK-27](BK-27.md).
