# ST-23: The metadata of keys with many writers exhausts the heap

Status: fixed

**Found by.** The review of allocations for ST-6, and independently the tester of the operator's tools (models).

**How it showed.** A node that caught up on 16,000 keys with 64 values of one byte had 640 of 640 MiB in use after collections, and had not finished after 120 s. Client load on 14,800 keys with about 180 past writers filled the heap of all three nodes.

**Cause.** Listings, lookups, corrections and restore requests were bounded by a count of keys, and one key takes up to 200 KB. In the second case, a heap histogram showed 6,000 offers whose senders had timed out; the first guess, repair pages, was not its cause. Checks of a context also waited without a limit for a stalled sync, each with its state.

**Fix.** Every batch of states ends at `MetadataLimit`, and its caller continues with the rest. A node bounds its pending offers, in total and for each sender, and its pending checks.

With bounded pages the catch-up needed 45 MiB, but still took over 120 s: a pass by write time lists a key once for each period and checkpoint. A pull now compares leaves if the differing periods hold more than 4 versions for each key of the partition, and took 16 s. Wide keys among many more ordinary ones are still listed repeatedly.

**Tests.** `MetadataLimitTest`, `HandoffTest.refusesOffersBeyondItsLimitWhileItsDiskStalls` and `SequenceCheckTest.replicaWithSlowSyncsRefusesContextChecksBeyondItsLimit` fail without their limits. `wide_keys_exhaust_heap.py` passes, with at most 27 MiB after a collection. The tester's load with 240 writers, and its backup and restore, passed once with no full collection; it takes 16 minutes and is not among the reproducers.

**Cost.** A page of keys with 64 siblings has about 18 keys, also in `KV.RANGE`. A lookup in peer protocol 5 may answer a prefix of its keys.
