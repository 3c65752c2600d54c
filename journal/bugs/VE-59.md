# VE-59: A write with the context did not lift the metadata limit

Status: open

**Found by** the independent versions tester (a model), on 0.4.0.

**How it showed.** Expired values of about 512 writers reached the limit. The advised write with the context got `OK`, and the next writes got `SIBLINGS`.

**Cause.** No context covers an expired value, but the limit counted them.

**Tried and undone.** The limit of 1,024 entries exempted up to 16,384 expired values. The reproducer passed, but all four seeds of `CommandFuzzTest.stateStaysBoundedAndKeyRecoversWhenTheWatermarkAdvances` failed:
one client could make a key 17 times as large, and every write to it costs time in proportion. That is worse than a refusal that ends with the collection.

**Also tried and undone.** A context covered the values whose TTL had passed on the stamp clock. It then removed an unseen retry with a longer TTL (`KeyStateTest.contextOfAnExpiredValueKeepsItsLongerRetry`).
A measured age would do the same, since the value in that test has really expired. A loss is worse than this refusal.

**Tests.** `WriteRuleTest.expiredValuesDoNotCountTowardsTheMetadataLimit` and `context_write_does_not_lift_metadata_limit.py` are expected to fail.
