# FE-33: A cursor expires when a former replica becomes absent, although no write is lost

Status: open

**Found by** the independent tester of the backup fixes (a model), on real processes.

**How it showed.** Beside two full disks, consumers got 80 writes that only n0 had. Repair copied them, their partitions left n0, and n0 stopped before the consumers' next page.
Once it was absent, 4 of 4 cursors got `CURSOREXPIRED`, in 2 of 2 runs. The control and the build before the fix of [FE-29](FE-29.md) pass; 0.4.0 was not run.

**Cause.** It is a regression of that fix. The cursor keeps its record of the sole copy until that node answers, and `HistoryCheck.checkFormerHolder` counts an overdue node as gone.

**Attempts.** None. The fix of FE-29 stays, because a consumer that keeps a lost write is worse than a refusal. The current replicas would have to prove that they received the write.

**Test.** `former_holder_expires_cursor.py` is expected to fail.
