# ST-54: An unconfirmed value that is copied from a sorted run loses its age

Status: fixed

**Found by** [the independent tester of the merge rule](../testers-merge-rule.md) (a model), on real processes.

**How it showed.** Values with a TTL of 50 s were written while the stamp clock was unconfirmed. A replica was then erased and caught up. About 70 s after the writes, its `KV.LOCAL` still showed 36 of them, and 12 s later none.

**Cause.** `RunShipping.readPage` sent the rows of a run as they are stored. Their uptimes belong to the sender's directory, so the receiver starts at age 0. Pages of other keys carry the age.

**Effect.** That copy is hidden once the shared age has reached the TTL, which starts only when the absent member has returned. A quorum read is late only if both of its copies came that way. Nothing is hidden or freed early.

**Fix.** A run's page omits the value of an unconfirmed entry, so the receiver fetches it by key, and that page has the age. Such an entry could never be imported as a run anyway.
Decoding the age in the run's page would save that request, but the uptime belongs to the event loop, and a worker reads the run.

**Test.** `RunShippingTest.shippedRunCarriesTheAgeOfAnUnconfirmedCopy` failed before the fix. `packedPageCarriesTheAgeOfAnUnconfirmedCopy` is its control.
