# VE-49: A missed retry fails the verification

Status: fixed

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A node held 100 writes with a TTL of 40 s, and was down when they were retried 25 s later. After they had expired, `weir repair verify`
reported that the node lacked them. Without the retries it passed. No read was wrong.

**Cause.** A retry raises the bound of its marker and keeps the first stamp, so repair by write time does not deliver it. `VerifyRun` collects both
states before it compares them, and between the two bounds only the peer's copy remains.

**Fix.** The verification accepts the absence of a writer's expiring version once the watermark has passed the bound of that version's own stamp. Any replica may have collected it by then.
Delivering the raised bound was rejected by reasoning: it needs a new timestamp, so every retry would make repair work, and the retry's quorum has the bound already.

**Tests.** `MissedRetryTest.replicaThatHasCollectedAnExpiredWritePassesTheVerification` failed without the fix. Its other case shows that a missing live value is still reported.
