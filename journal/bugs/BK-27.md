# BK-27: The upgrade from 0.1.0 forgets deletes that 0.1.0 had not collected

Status: partly fixed

**Found by.** The independent operator tester (a model).

**How it showed.** Values were backed up and deleted on 0.1.0. After the upgrade and the grace period, a restore of that backup revived 200 of 200, in 3 of 3 runs.

**Cause.** The migration gave every replaced write a finite bound, so this release collected the deletes.

**Fix.** The migration makes permanent what format 1 still remembered. A writer's delete gets a delete entry ([BK-9](BK-9.md)), which covers no write and so cannot replace a restart ([BK-2](BK-2.md)).
A range with replaced counters becomes permanent, since no generated dot is reused.

**What remains.** A range stays finite if its actor holds a value with a TTL, or if the key has only such values. Those ranges also cover writes that merely expired, which must leave nothing, and format 1 does not tell the two apart.
A value without a writer that a write with a TTL replaced can therefore still return. So can the deletes that the migration of 0.2.0 has forgotten.
The tester of this fix (a model) found two more cases, for which no fix was tried. `upgrade_forgets_replacements.py` is their expected failure.

- A writer's value without a TTL returns if its own higher sequence with a TTL had replaced it. Format 1 kept only that sequence, so the key equals one that only expires.
- Another cluster that restores the backups from before and after the upgrade does not apply the migration's delete entries.

**A failed verification.** The same tester saw `repair verify` fail for over 80 s after an upgrade with `tombstone.grace_ms=10000`. One replica had collected an expired value without a writer, and the others kept it for the default period.
Such ranges now get the bounds that writers get. The run under load was not repeated.

**A refuted lead.** A directory that was copied just before the upgrade revived no deleted value 12 minutes later, in one run before this fix and one after it.

**Tests.** `RestoredStateTest.deleteThatFormat1StillRememberedOutlastsTheUpgrade`, `Format1ConversionTest.expiredValueWithoutWriterIsCollectedAsOnTheReplicasThatHadCollectedIt` and `upgrade_forgets_uncollected_delete.py` failed before.
`RestoredStateTest.valueThatAnExpiringWriteOfFormat1ReplacedStaysReplaced` is the expected failure.

**Cost.** A key that was deleted in the last grace period before the upgrade keeps about 130 bytes plus its name. If the replicas' watermarks were a step apart, only some may keep it, until a full repair.
