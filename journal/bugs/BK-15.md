# BK-15: One hand-built restore page exhausts the heap

Status: fixed

**Found by.** the independent clients tester (a model).

**How it showed.** A page of 60 MiB with 1.5 million entries stopped the node. It needs the operator password, and `weir backup` writes no such page.

**Cause.** Only the encoded size was limited, and a decoded entry is many times larger.

**Fix.** A page may have 4,096 keys and 262,144 versions, markers and ranges. The decoder reports each count before it decodes the items. A backup, `--dry-run` and a node share the check.

**Tests.** `BackupPageTest.restoreRefusesMoreEntriesThanAnyBackupPageHas`, `RestoredStateTest.restoreRefusesEntryWithAMillionRanges` and `large_restore_page_exhausts_heap.py` failed without the fix.

**Cost.** A backup fails at a key with more entries. That is 16 times the limit on markers.
