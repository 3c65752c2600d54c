# BK-85: A standby lacks an equal restart after a long rollback of its primary

Status: fixed

**Found by** the independent tester of [BK-84](BK-84.md)'s fix (a model), on real processes.

**How it showed.** A link copied a value with a TTL of 10 s, and all disks of the primary were rolled back by 62 s. The client retried the write, and deleted it or let it expire.
After its period the client wrote the same writer, sequence and value with a longer TTL, and got `OK`. The standby still had the first marker, because its grace period was longer or one of its nodes was down.

| Build | After `replication wait`, the standby lacks | After a reverse link, the primary lacks |
|---|---|---|
| With the fix of [BK-79](BK-79.md) and the attempt for BK-84 (2 runs) | 40 of 40 after a delete, 0 of 20 after an expiry | 40 of 40 after a delete |
| With neither (1 run) | 40 of 40 after a delete, 20 of 20 after an expiry | None |
| With only the fix of BK-79 | None | None |

0.4.0 also lost them only in the standby.

**Cause.** By reading, the standby's marker from before the rollback covers the restart's repeated stamp. The fix of BK-79 moves a write past an equal marker, but only beside a held version.
The attempt for BK-84 removed that version, and the reverse link then applied the retry's raised cover bound to the primary.

**Fix.** The attempt for BK-84 is undone. The fix of BK-79 was first undone with it, on the wrong guess that it shared the cause, and was then restored.
By reading, a later fix of BK-84 must also move a write past an equal marker that has no version.

**Test.** `restart_after_deleted_retry_is_lost.py` failed in the first two builds of the table.

**Cost.** BK-84 stays open.
