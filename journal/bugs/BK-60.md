# BK-60: With one node down under load, a backup times out on hints

Status: open

**Found by.** An independent backup tester (a model). By reading, it is a regression from [BK-39](BK-39.md).

**How it showed.** One of five nodes was dead for 2 minutes, under about 16,000 writes/s on a busy host. With 975,000 and with 847,000 hints, the backup waited for its default timeout and recorded a gap that names three healthy nodes, which means exit status 1.
With 446,000 hints it waited for 89 s and passed. By reading, `replication wait` has the same delay.

**Cause.** For each check, `Handoff.requestDeliveryToQuorum` makes a fallback scan all its hints again as background work, although the live replicas have nearly all of them.

**Tried.** Nothing was built. A check could build on an earlier confirmed scan and the confirmed offers of new keys since then. That needs an account of every key that is queued, in flight or left to a scan, and an error in it would report an incomplete backup as complete.

**Tests.** `hint_scan_fails_backup_with_one_node_down.py` is expected to fail.
