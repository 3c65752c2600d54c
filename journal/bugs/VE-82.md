# VE-82: `repair verify` fails on a healthy cluster while its replicas collect a key

Status: fixed

**Found by.** The independent tester of backups and links (a model), on real processes. The fix of [VE-58](VE-58.md) caused it, and release 0.4.0 does not have it.

**How it showed.** Keys had a writer's value without a TTL, a delete with its context, and a value with a TTL. While the watermark passed the last two, 4 verifications reported missing writes on a `HEALTHY` cluster. No read was wrong.

**Cause.** Beside a permanent marker, collection keeps the key's last version, here the expired value. `VerifyRun` removed passed values before it collected, so the tombstone of a slower replica became the last version, and counted as missing.

**Fix.** The verification collects first, and so keeps the same last version as a store. It marks the passed values as expired before that, which keeps VE-58 fixed, and removes them afterwards.

**Rejected by reasoning.** Ignoring every passed version would hide a replica that lacks a deleted key's permanent marker together with its last tombstone.

**Tests.** `MissedRetryTest.tombstoneThatOnlyTheSlowestReplicaStillHoldsPassesTheVerification` failed before. `verify_fails_during_collection.py` passed once with the fix, with 31 verifications.

**Cost.** None.
