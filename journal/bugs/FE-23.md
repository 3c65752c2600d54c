# FE-23: A restart of the geofence example raises false alerts

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After a downtime beyond the TTL, 2,000 of 3,000 vehicles got a false `left` (3 of 3 runs). It is a regression of this release's expiry times.

**Cause.** The example expired its saved positions after every page, while their successors were in later pages. The documentation advised that rule.

**Fix.** It expires positions only after a caught-up page, up to the time of that request. The documentation has that rule, and the cursor's letters that mark such a page over RESP.

**Tests.** `ExamplesIT.geofenceExpiresNoPositionBeforeItHasCaughtUp` failed without the fix. `geofence_restart_raises_false_alerts.py` passes.

**Cost.** An expiry is reported one page later, and not while the consumer lags.
