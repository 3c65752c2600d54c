# BK-85: A standby lacks an equal restart after a long rollback of its primary

Status: open

**Found by** the independent tester of [BK-84](BK-84.md)'s fix (a model), on real processes. 0.4.0 was not run.

**How it showed.** A link copied a value with a TTL of 10 s, and all disks of the primary were rolled back by 62 s. The client retried the write, and deleted it or let it expire.
After its period the client wrote the same writer, sequence and value with a longer TTL, and got `OK`. The standby still had the first marker, because its grace period was longer or one of its nodes was down.

| Build | After `replication wait`, the standby lacks | After a reverse link, the primary lacks |
|---|---|---|
| With the attempts for [BK-79](BK-79.md) and BK-84 (2 runs) | 40 of 40 after a delete, 0 of 20 after an expiry | 40 of 40 after a delete |
| Without them (1 run) | 40 of 40 after a delete, 20 of 20 after an expiry | None |

**Cause.** By reading, the standby's marker from before the rollback covers the restart's repeated stamp. `CoverExtensions.spareLaterWrite` moves a write only past the markers of higher sequences.

**Attempts.** The attempt for BK-79 also moved it past an equal sequence with a held version. That fixed the case of an expiry, but raised the retry's cover bound, which the reverse link then applied to the primary. It is undone.
Moving a write past an equal marker without a version is untried.

**Test.** `restart_after_deleted_retry_is_lost.py` is expected to fail.
