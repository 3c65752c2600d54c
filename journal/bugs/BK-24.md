# BK-24: A restore of a key over 2 MiB revives replaced values

Status: fixed

**Found by.** The independent tester of the backup fixes (a model).

**How it showed.** 4 of 4 keys kept values that contexts had replaced, in two runs. That also happens on 0.2.0 for two backups in order; for a failback it is new.

**Cause.** Such a key was restored in parts, and each was treated as the whole key, but its floors and import records came only with the last. The fix of [BK-13](BK-13.md) lifted the earlier parts' values above the floor.

**Fix.** Invariant: every decision depends on the key's whole metadata, and none on which values are loaded. The command merges the parts' metadata in a first pass over the file, and sends it with each part.
A replica derives the whole delta, and stores only the loaded values with the entries that name their source. A last request without values stores the rest, so an interrupted restore removes nothing.

**Tried.** The first version took a part for the last one if a delete of format 1 had removed its value; the model found that at seed 24.
The same tester then showed that an earlier backup pruned the import entry of an interrupted restore, which revived 4 of 4 keys. Such markers now have their backup's start time, and outlast an earlier backup.

**Tests.** `RestoredStateTest.interruptedRestoreOfLargeKeyRemovesNothingAndCanBeRepeated` failed in both cases without its fix. `RestoreModelTest` restores one value at a time in every second seed, and compares the result with the whole key's.
`BackupFilesTest.everyRequestForALargeKeyHasItsWholeMetadata` covers the command. The scripts are `large_key_restore_revives_replaced_values.py` and `interrupted_large_restore_revives_values.py`.
Large keys of both releases' backups were also restored into a cluster of 0.2.0 and into a mixed one (one run). One remainder of [BK-14](BK-14.md) still depends on the parts.

**Cost.** A file with a page of one key is read once more. Each part repeats the metadata, and a large key takes one more request. Message 113 has a new form within protocol 5. The files' format is unchanged.
