# ST-29: A signal during a start destroys the evidence of an intact directory

Status: fixed

**Found by** the independent history tester (a model), also on 0.2.0.

**How it showed.** With one node down, another was killed just after it had saved its new incarnation. After its next start, 200 of 200 quorum reads failed. Twenty kills at random times missed that window.

**Cause.** The directory had the new incarnation before the evidence did. The old evidence was also deleted before the new one was valid.

**Fix.** Invariant: the evidence is true at every instant of a start. A start first adds its incarnation to evidence that matches, and later replaces the file atomically.

**Tests.** `DirectoryFingerprintTest.continuesLineageAfterInterruptedStarts` failed without the fix. `interruptedStartHidesNoRollback` was meant as a guard, and failed too: the same window hid a rollback from the fix of [ME-29](ME-29.md).
A start now records that first as well. The script is `interrupted_start_loses_evidence.py`.

**Cost.** One more field in the evidence.

**A bug of the fix.** With `/dev/shm` full, the new file found no room beside the old one, so a clean restart lost the evidence. The independent tester of the fix (a model) showed that with `full_shared_memory_loses_evidence.py`.
The old file also stayed valid, so a later rollback passed as intact, and `node replace` lost 200 of 200 acknowledged writes (`stale_evidence_hides_rollback.py`).
A start now deletes the old file if it cannot write the new one. Only those scripts test it, because it needs a mount.
