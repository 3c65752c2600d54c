# BK-20: A later backup keeps a deleted value with a TTL after an outage of the source

Status: fixed

**Found by.** the independent operator tester (a model).

**How it showed.** After two backups were restored, in either order, 500 of 500 keys showed a deleted sibling until its TTL ended.

**Cause.** A restore estimated the source's stamp clock from the key's versions. A sibling from before the outage overstated it, so the deleted value's marker counted as passed.

**Fix.** The manifest records `stamp_offset_ms`, which limits the estimate. A later backup that has the marker of an imported value, but not the value, removes it without any clock.

**Tried.** With the offset alone, markers that the outage had prolonged replaced sequences that had restarted in the target; see [BK-14](BK-14.md).

**Tests.** `RestoredStateTest.deleteAfterOutageOfSourceReplacesValueOfEarlierBackup` failed without the fix. `later_backup_keeps_deleted_ttl_sibling.py` passes in its three cases. Its option `--expiring` keeps the trigger now that a writer's delete is permanent.

**Backups of 0.2.0.** They have no offset. A restore of one now records the highest bound that it took for passed, for as long as that bound may really last. An earlier backup then counts the same bounds as passed.
`deleteInBackupWithoutOffsetReplacesValueThatIsRestoredLater` failed without that. No script runs this case.

**Cost.** One field in the manifest, the file headers, the layout and the restore request. A key of a backup of 0.2.0 can have one more entry, which expires.
