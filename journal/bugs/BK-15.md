# BK-15: One hand-built restore page exhausts the heap

Status: partly fixed

**Found by.** the independent clients tester (a model).

**How it showed.** A page of 60 MiB with 1.5 million entries stopped the node. It needs the operator password, and `weir backup` writes no such page.

**Cause.** Only the encoded size was limited, and a decoded entry is many times larger.

**Fix.** A page with more entries than any backup page has, 4,096, is refused before it is decoded. The metadata of one entry still has no limit, because a merged key has none.

**Tests.** `BackupPageTest.restoreRefusesMoreEntriesThanAnyBackupPageHas` and `large_restore_page_exhausts_heap.py` failed without the fix. `RestoredStateTest.restoreRefusesEntryWithAMillionRanges` is expected to fail.

**Cost.** None.
