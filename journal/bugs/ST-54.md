# ST-54: An unconfirmed value that is copied from a sorted run loses its age

Status: open

**Found by** [the independent tester of the merge rule](../testers-merge-rule.md) (a model), on real processes.

**How it showed.** Values with a TTL of 50 s were written while the stamp clock was unconfirmed. A replica was then erased and caught up. About 70 s after the writes, its `KV.LOCAL` still showed 36 of them, and 12 s later none.

**Cause.** `RunShipping.readPage` sends the rows of a run as they are stored. Their uptimes belong to the sender's directory, so the receiver starts at age 0. Pages of other keys carry the age.

**Effect.** That copy is hidden once the shared age has reached the TTL, which starts only when the absent member has returned. A quorum read is late only if both of its copies came that way. Nothing is hidden or freed early.

**Test.** `RunShippingTest.runPageCarriesTheAgeOfAnUnconfirmedCopy` is expected to fail. `packedPageCarriesTheAgeOfAnUnconfirmedCopy` is its control.
