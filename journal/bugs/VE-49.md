# VE-49: A missed retry fails the verification

Status: open

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**How it showed.** A node held 100 writes with a TTL of 40 s, and was down when they were retried 25 s later. After they had expired, `weir repair verify`
reported that the node lacked them. Without the retries it passed. No read was wrong.

**Likely cause, not confirmed.** A retry raises the bound of its marker and keeps the first stamp, so repair by write time does not deliver it. `VerifyRun` collects both
states before it compares them, and between the two bounds only the peer's copy remains.
