# TI-12: One unjoined scrape target silences the alerts for lost quorums

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** With 2 of 3 nodes lost and an empty replacement at a scraped address, neither `WeirPartitionsUnavailable` nor `WeirMetadataQuorumLost` fired.

**Cause.** The rules take the minimum over the targets, and a node without a ring reported 0 for checks that it cannot evaluate.

**Fix.** Such a node exports only its failed checks.

**Tests.** `LifecycleTest.isAliveButNotReadyBeforeItJoins` failed before the fix. The script is `unjoined_scrape_target_hides_critical_alerts.py`.

**Cost.** None.
