# BK-9: A restore undoes an earlier delete, and shortens how long a delete is remembered

Status: partly fixed

The independent operator tester (a model) found it on real processes. 100 of 100 deleted values returned in each of two scripts.

**Cause.** The restore cut the bound of a marker without a live version to the grace period. Separately, a delete is remembered only for the grace period unless the key has the value's own marker, which a new cluster lacks.

**Fix.** Bounds stay ([BK-5](BK-5.md)). The delete of a key that the restore has not reached yet is still open.

**Tried.** A permanent bound for every writer's delete is one line in `Bounds.computeBoundMs`. With it, over 20 tests of weir-core and weir-sim failed before the run ended. Those that were read assert documented behaviour:
a sequence can restart after a delete, and a key whose values all had a TTL leaves nothing. The simulator's oracle asserts it too. They need replacements of equal strictness, for which there was no time.
`OrphanCheck` must then discard tombstones as well, or an unacknowledged delete on an old disk would replace a restarted sequence.
A narrower variant, not built, is permanent only if the key has no marker of that writer.

**Tests.** `RestoredStateTest.deletedValueIsRememberedForItsTtl`. `restore_forgets_deleted_ttl_value.py` passed (one run). `restore_undoes_delete_of_absent_key.py` still fails, as its case expects.

**Cost.** None.

**Format 1.** The independent backup tester (a model) showed that two backups of 0.1.0, restored newest first, revive deleted values, as in 0.2.0. Letting their passed deletes enter
passed a unit test but not `reordered_format1_restores_revive_deleted_values.py`: the target's watermark had already passed them. That change was undone, and the case expects the failure.
