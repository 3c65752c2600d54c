# BK-18: A restore skips the rest of a page after keys with much metadata

Status: fixed

**Found by.** a fixer, by reading, and the independent history tester on real processes (both models). The fix of [ST-23](ST-23.md) caused it; no release has it.

**How it showed.** A restore exited with 0, and 181 of 200 keys lacked their values. The tester lost 28% of plain keys beside keys with 24 writers.

**Cause.** `Store.readMetadata` returns a prefix once it has 2,048 entries. The replica derived deltas for the returned states only.

**Fix.** The coordinator restores a page prefix by prefix until no entry is left, and a replica visits the state of every key that it is sent. `OrphanCheck` made the same assumption, but failed with an error.

**Tests.** `BackupTest.restoreContinuesAfterKeysWithMuchMetadata` and `restore_skips_keys_after_large_metadata.py` failed without the fix, and pass. The script's control passes without it.

**Cost.** None.
