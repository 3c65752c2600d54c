# FE-4: The delete of a sibling is not delivered after all replicas were refilled

Status: fixed

The independent feed tester (a model) found it on real processes. 200 of 200 keys kept the deleted value in a consumer with `caught_up`.

**Cause.** A refill's entry is skipped if its state is one old write. Two writes of one node share a range, so that state looked the same once the tombstone was collected.

**Fix.** A state is a single write only if its vector has that dot alone, and no floor.

**Tests.** `ChangeFeedTest.deliversTheCollectedDeleteOfASiblingAfterEveryDiskWasReplaced` failed without the fix. `feed_misses_delete_after_refills.py` passes.

**Cost.** A refill repeats more keys that were written without a `WRITER`. Entries that 0.4.0 logged keep their flag until the retention removes them.
