# ME-85: No `DATA_LOSS` if the peer that recorded a clone stops after its sync

Status: fixed

**Found by** the independent tester of the fixes of ME-75 to ME-77 (a model), on real processes.

**How it showed.** A clone at a node's address and another replica acknowledged 200 writes and lost their disks. The empty replica synced from the third, which had recorded the clone.
The third was paused for 12 s, and the original reconnected. All writes were absent and no health check failed.

**Cause.** The check of [ME-77](ME-77.md) fetched the witness's record only after the sync from the original, and skipped a witness that was silent by then.

**Fix.** Invariant: a sync from one replica also brings its record of the other, unless that one is known to hear from it. If the witness is silent when all syncs are done, the source evaluates the saved record.
The record precedes the end of the catch-up, so the false report of the attempt at [ME-78](ME-78.md) cannot occur. ME-78 stays open.

**Tests.** `SameAddressCloneTest.lossIsReportedIfTheWitnessStopsAfterItsSync` failed before. `witness_stops_after_its_sync.py` is the first case.

**Cost.** One more round trip for a catch-up's sync while the third replica is silent.
