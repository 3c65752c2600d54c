# BK-23: A failback keeps a sequence that a deleted TTL write had replaced

Status: fixed

**Found by.** The independent tester of the backup fixes (a model).

**How it showed.** With no fault, sequence 2 reached only the primary, and sequence 3 only the standby, where a context deleted it. After the failback, 100 of 100 keys showed sequence 2. 0.2.0 passes.

**Cause.** The fix of [BK-14](BK-14.md) took the marker of every deleted value with a TTL for ended, and so took the lower sequence for a restart.

**Fix.** The marker stays if the lower version cannot be a restart: its horizon is not above the marker's timestamp, no restore has supplied it, and wall times put the marker's write last.
Wall times alone lost values in `RestoreModelTest`. The horizon alone replaced a restart with a horizon of 0. With both, 5,000 seeds fail exactly as without the change (two; see BK-14).
[BK-26](BK-26.md) has since replaced the timestamp with the marker's original bound.

**Tests.** `RestoredStateTest.deletedHigherSequenceReplacesEarlierWriteOfTheTarget` and `failback_keeps_lower_sequence_with_ttl.py` failed before the fix.

**Cost.** None known.

A tester had also seen a delete in a backup of 0.1.0 spare the target's earlier sequence before this fix. `RestoredStateTest.deleteInBackupOfFormat1ReplacesEarlierSequenceOfTheTarget` passes in its four cases.
