# BK-69: A link misses a rollback to snapshots from while its probe failed

Status: fixed

**Found by.** The independent operator-tools tester (a model), on real processes. The fix of [BK-38](BK-38.md) was incomplete.

**How it showed.** Two of the standby's five nodes were down while all disks were snapshotted. After the return to those snapshots, `replication wait` exited with 0, and 374 of 500 keys were absent.

**Cause.** One probe covers all slots, and fails while a partition has no quorum. The streams still advanced. The probe's witnesses preceded the snapshots, so it did not expire, and confirmed pages that it had never covered.

**Fix.** Invariant: a position counts only once a probe has followed it in the same processes. The link keeps each stream's position from before the last such probe, and saves only that.
A rollback restarts nodes, so the probe's reply says whether a witness has another incarnation. The streams then repeat their pages from that position.

**Rejected by reasoning.** Also repeating after every failed probe would cover memory snapshots. But an overloaded standby fails probes for most of the time, and the link would discard nearly all of its work.
A return of all nodes to memory snapshots from while the probe failed therefore stays unnoticed, if no node restarts. That was not run.

**Tests.** `CompletenessTest.linkRepeatsUnprobedPagesOnlyAfterRestartInStandby` fails without the fix. `ChangeFeedTest.probeShowsARestartOnce` covers the signal. The script is `rollback_during_failed_probe_omits_keys.py`.

**Cost.** Each restart of a standby's node repeats about 100 ms of changes. After a partition had no quorum, all streams repeat that time, or copy all keys if it exceeds `changes.retention_ms`. The saved progress of a copy stands still while the probe fails.
