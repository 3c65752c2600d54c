# VE-59: A write with the context did not lift the metadata limit

Status: fixed

**Found by** the independent versions tester (a model), on 0.4.0.

**How it showed.** Expired values of about 512 writers reached the limit. The advised write with the context got `OK`, and the next writes got `SIBLINGS`.

**Cause.** No context covers an expired value, but the limit counted them.

**Fix.** The limit of 1,024 entries exempts them, as it does the other entries that no context reduces. At most 16,384 are exempt, which bounds the key.
A context that covers them was rejected by reasoning: it would remove, unseen, a concurrent retry with a longer TTL.

**Tests.** `WriteRuleTest.expiredValuesDoNotCountTowardsTheMetadataLimit`.

**Cost.** Such a key can grow until its collection, under the rate limit for large keys.
