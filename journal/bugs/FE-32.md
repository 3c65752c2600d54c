# FE-32: The geofence example raises a false `left` when the newest sibling expires

Status: fixed

**Found by** the independent clients tester (a model), by reading.

**How it showed.** A key had several positions inside the fence. When the newest expired, the example reported `left`, although `KV.GET` would still return an older one.

**Cause.** It kept only the newest sibling's expiry time. The map example keeps all.

**Fix.** It saves each sibling's verdict and expiry time, and applies the live ones after an expiry.

**Test.** `ExamplesIT.geofenceUsesAnOlderSiblingAfterTheNewestHasExpired` failed without the fix.

**Cost.** One more column in the example's table `expiries`, which 0.4.0 did not have.
