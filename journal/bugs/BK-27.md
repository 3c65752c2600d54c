# BK-27: The upgrade from 0.1.0 forgets deletes that 0.1.0 had not collected

Status: fixed, with a documented limit

**In 0.4.0.** `LegacyProofs` now applies the delete entries ([origins](../origins.md)). "What remains" below is the proof of the limit. Weir restores the value: `RestoreRuleTest.valueThatAnExpiringWriteOfFormat1ReplacedCountsAsLost`, and `upgrade_forgets_replacements.py`.

## Up to 0.3.0

**Found by.** The independent operator tester (a model).

**How it showed.** Values were backed up and deleted on 0.1.0. After the upgrade and the grace period, a restore of that backup revived 200 of 200, in 3 of 3 runs.

**Cause.** The migration gave every replaced write a finite bound, so this release collected the deletes.

**Fix.** The migration makes permanent what format 1 still remembered. A writer's delete gets a delete entry ([BK-9](BK-9.md)), which covers no write and so cannot replace a restart ([BK-2](BK-2.md)).
A range with replaced counters becomes permanent, since no generated dot is reused.

The tester of this fix (a model) found more cases with `upgrade_forgets_replacements.py`. Two are fixed.

- Another cluster did not apply the migration's delete entries. `KeyProvenance` now applies them, in either order, to a version that the entry's cluster had held. Its marker enters with an origin dot; without that, 3 of 30,000 generated histories lost a later restart.
- An actor that held a value with a TTL kept no record of its earlier writes. It now gets a delete entry for them, unless all the key's versions have a TTL.

**What remains.** A replaced value returns if its key held only values with a TTL at the upgrade. So do the deletes that the migration of 0.2.0 has forgotten.
Format 1 does not record whether a replaced value had a TTL, so such a key equals one whose values all had one. That key must leave nothing, and then equals a lost key, which a restore must bring back.

**Tried.** Permanent entries for those keys too pass the expected failure. `migratedKeyWhoseValuesAllHadTtlsLeavesNothing` then fails: every key that has a writer's value with a TTL at the upgrade would stay for ever.

**A failed verification.** The same tester saw `repair verify` fail for over 80 s after an upgrade with `tombstone.grace_ms=10000`. One replica had collected an expired value without a writer, and the others kept it for the default period.
Such ranges now get the bounds that writers get. The run under load was not repeated.

**A refuted lead.** A directory that was copied just before the upgrade revived no deleted value 12 minutes later, in one run before this fix and one after it.

**Tests.** `RestoredStateTest.deleteThatFormat1StillRememberedOutlastsTheUpgrade`, `Format1ConversionTest.expiredValueWithoutWriterIsCollectedAsOnTheReplicasThatHadCollectedIt` and `upgrade_forgets_uncollected_delete.py` failed before.
So did `deleteEntryOfMigrationAppliesInAnotherCluster`, `migrationRemembersPredecessorOfExpiringValueBesidePermanentOne` and `sequenceRestartsBelowValueThatADeleteEntryExcluded`.
`RestoredStateTest.valueThatAnExpiringWriteOfFormat1ReplacedStaysReplaced` and `upgrade_forgets_replacements.py` are the expected failures. With `--skip-expiring-keys`, the script passes its other 17 cases in both orders.

**Cost.** A key that was deleted in the last grace period before the upgrade keeps about 130 bytes plus its name. One with values with and without a TTL keeps an entry for each actor of the former. If the replicas' watermarks were a step apart, only some may keep it, until a full repair.

**A bug of the fix.** The independent tester of that fix (a model) deleted a value on 0.1.0 under fast clocks, upgraded, took a backup and wrote another value with the same sequence. Restoring that backup emptied 300 of 300 keys.
A backup's delete entries now apply only to values that were written before it started. `RestoredStateTest.deleteEntryWithAFastClockSparesValueWrittenAfterItsBackup` failed before, as did `restore_destroys_rewritten_sequence.py --fast-clock`.
