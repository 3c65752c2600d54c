# BK-3: Raising the grace period in the upgrade destroys values with a TTL

Status: fixed

The independent operator tester (a model) found it on real processes. 1,000 of 1,000 values were freed.

**Cause.** The first stamp clock started at the watermark of format 1 plus the new grace period, which was a day ahead.

**Fix.** It starts at the median of wall time, the latest timestamp, and the watermark plus at most the default grace period. No single wrong input puts it ahead of real time.
`Format1Guard` had the same assumption, and now limits its tolerance in the same way.

**Tests.** `UpgradeTest.raisedGracePeriodEndsNoValueEarly` failed without the fix. `upgrade_with_longer_grace_destroys_ttl_values.py` passed (one run).
A later run was inconclusive: after the script had lowered the grace period again, `WATERMARK_STALLED` outlasted its wait of 120 s. A step of the watermark takes up to 150 s and several rounds, so it now waits 300 s.

**Cost.** With a long grace period, a copied format 1 directory is refused from an age of about 5 minutes.
