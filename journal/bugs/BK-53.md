# BK-53: After a failover, a delete with a fresh context removes nothing

Status: fixed

**Found by.** The independent operator-tools tester (a model), on real processes.

**How it showed.** The source had been formed under fast clocks, so its stamps lead wall time for ever. After a restore and one more write, a delete with a context was acknowledged, and 200 of 200 values stayed.

**Cause.** `WriterBranches` took the stamp of a marker without a version for a wall time. The replaced sequence then looked like a restart after its successor's expiry, and contexts omitted the successor's marker.
The same estimate decided whether a write continues a restart in another cluster. A test showed that the standby then refused such a writer.

**Fix.** Invariant: a context covers every value that its read returned, and no stamp of another cluster decides that a write is replaced.

- A context keeps the marker of a value that the state holds.
- `isRestart` uses only recorded wall times, which give a lower limit.
- The stamp still selects the branch of a write. A wrong choice there is harmless, because `CrossOriginRule` refuses a delayed request in any branch. Without the stamp, a restart that a context had replaced could be refused after a failback under correct clocks.

**Wrong guesses.** A limit of the estimate to the write's own time seemed necessary, but its tests passed without it. Subtracting the lead that a held version shows was rejected by reasoning: the evidence ends with that version, and its successor would then be freed.

**Tests.** `RestartedWriterTest.contextReplacesSuccessorOfSequenceWithLeadingStamp` and the deleted case of `restartWithLeadingStampContinuesInTheStandby` failed before. `sequenceWithLeadingStampEndsNoLiveSuccessor` and `expiringSequenceWithLeadingStampEndsNoGracePeriod` guard the refusal.
`delete_fails_after_restore_of_leading_stamps.py` passes, also with `--link` (one run each).

**Cost.** Once a restart's own value is replaced, its time is known only to within the grace period, or not at all without a TTL. An earlier, lower sequence of another cluster can then be a sibling.
