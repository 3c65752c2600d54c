# FE-24: During an upgrade, the Java client delivers expiring values without their expiry times

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With two of three nodes upgraded, 11 and 19 of 60 keys had no `expires_at_ms` (2 of 3 runs).

**Cause.** When one node of 0.4.0 refused `WITHEXPIRY`, the client repeated the page without it.

**Fix.** The handshake shows which nodes are upgraded. Once the client knows one, a query that an old node refuses for an option goes there, or fails with `UNAVAILABLE`. That covers the proxy too.
A cluster with no upgraded node has no expiry times, so a consumer that needs them reads from `START` after the upgrade has begun.

**Tests.** Two cases of `MixedReleaseTest` failed without the fix. `feed_omits_expiry_times_during_upgrade.py` passes.

**Cost.** During an upgrade, a page can take a second round trip, and the feed of a new client waits while all upgraded nodes are down.
