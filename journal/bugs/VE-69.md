# VE-69: With one node down, the purge started too late, and the others refused writes

Status: fixed

**Found by** an independent tester (a model). It came with the fix of [VE-56](VE-56.md), and 0.4.0 does not have it.

**How it showed.** Three nodes took 2,000 short-lived keys a second with long names, and one was killed. About 3% of the writes got `UNAVAILABLE`, although no volume was over 65% full.

**Cause.** The purge waited until a third of the space was free. The store refuses client values once the free space is less than its index and the reserve, and expired keys are almost all index.
The purge also paused whenever the disk had room again, so the replicas purged at different times and compared unequal trees in every round.

**Fix.** The purge starts when the quota of client values is a third of the usable space. It then continues until no member is overdue.

**Not changed.** A replica with a larger disk still starts later. In one run with short rounds, the tester saw its CPU time rise ninefold until then.
Following a peer's purge was rejected by reasoning, because the markers on the larger disk are what keeps a replaced value from returning.

**Tests.** `PurgeTest.purgeStartsBeforeAnIndexTakesTheQuotaOfClientValues` and `purgeContinuesAfterItHasFreedSpace` failed without the fix. The script is `late_purge_refuses_writes.py`.

**Cost.** The limit of VE-56 starts earlier, at a volume that is a third full if it holds only index.
