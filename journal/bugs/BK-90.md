# BK-90: A retry does not get its TTL if release 0.4.1 has restored the first attempt

Status: fixed

**Found by** [the independent tester of the merge rule](../testers-merge-rule.md) (a model), on real processes. No release has it, since 0.4.1 did not promise that TTL.

**How it showed.** A link of 0.4.1 copied values with a TTL of 90 s. After the upgrade, a retry in either cluster got `OK`. The cluster with the imported copy hid the retry when the first attempt expired, in 63 of 4,000 keys.

**Cause.** The two attempts have different origins, and `CrossOriginRule` still had the rule that a retry extends no TTL.

**Fix.** That rule is deleted, so reads show the copy that expires last. A retry that 0.4.1 had hidden in this way is shown again after the upgrade, until its own TTL ends.

**Test.** `LegacyImportTest.retryInTheStandbyGetsItsWholeTtl` failed without the fix. Its control has no import. With the fix, the run on real processes had no wrong key.
