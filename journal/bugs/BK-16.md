# BK-16: A replica that is down during a restore never gets a restored delete

Status: fixed

**Found by.** the independent operator tester (a model).

**How it showed.** The node held 500 of 500 deleted siblings 90 s after its start, while status was `HEALTHY`. Quorum reads were right.

**Cause.** The merge left no version above the watermark, so repair saw no change.

**Fix.** That of [BK-5](BK-5.md): a change without a new version gets a tombstone.

**Tests.** `restored_delete_never_reaches_third_replica.py` fails on 0.2.0, and passes. `BackupTest.replicaThatWasDownGetsRestoredDeleteOfASibling` fails without the tombstone.

**Cost.** None.
