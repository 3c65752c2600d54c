# VE-58: `repair verify` reported missing writes on a converged cluster

Status: fixed

**Found by** the independent history and upgrade testers (both models), on 0.4.0.

**How it showed.** After an outage or a restore, the verification failed for about 20 s after some values had expired. No read was wrong.

**Cause.** Each store collects a value once its own uptime has measured the TTL. The verification did not know that uptime, and took the other replica's copy for missing.

**Fix.** It ignores the values whose bound the watermark has passed, as reads do.

**Tests.** `MissedRetryTest.valueThatOnlyTheReturnedReplicaStillHoldsPassesTheVerification`.

**Cost.** None.
