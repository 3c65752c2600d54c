# VE-91: A write that got `SUPERSEDED` for all its attempts leaves its marker

Status: redefined by the contract

**In 0.5.0.** A write replaces lower sequences whether or not it was acknowledged: `SupersededRetryTest.firstAttemptRefusesARestart…`. See [the merge rule](../merge-rule.md).

**Found by** the simulator, in seed 1300010285 at 6d552f47.

**How it showed.** All replicas stored a direct write of sequence 16 without a TTL, but the client got no result. Sequence 22 with a TTL of 1 s then got `OK`. The retry of 16 got a quorum's `SUPERSEDED`, which covers the first attempt too.
The writer restarted at sequence 9 after 12 s, during a fault. That write got `HINTED`, but only a fallback held its value: the replica that counted as the second copy had the permanent marker of 16.

**Cause.** A write whose marker outlasts the higher sequence has an effect, and must get [`HINTED`](../refusals-and-reads.md) ([VE-8](VE-8.md)).
`WriteRule.decideClientWrite` tests whether the key already has a marker that lasts as long. The first attempt's own marker passes that test, so the replicas report no later bound.

The replicas' state is the one that `HINTED` would have left. Only the answer to the retry is wrong.

**Fix left to try.** None was tried. For a request with an earlier copy, the test ignores the write's own marker.

**Test.** `SupersededRetryMarkerTest.supersededRetryLeavesNoMarkerThatRefusesARestart` is expected to fail. The retry gets `HINTED` if no replica stored the first attempt. It has not run with the Java client or on real processes.
