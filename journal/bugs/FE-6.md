# FE-6: One replica with slow disk reads stops the feed

Status: fixed

The independent feed tester (a model) found it on real processes. A consumer got no key and no error for 89 s.

**Cause.** The node listed its keys in time but did not read them, so its position stayed, and its oldest keys filled every page.

**Fix.** If no position has advanced, the poll selects its keys again without the nodes that missed the read.

**Tests.** `ChangeFeedTest.passesANodeThatListsItsKeysButDoesNotReadThem` failed without the fix. `feed_stalls_behind_slow_reader.py` passes.

**Cost.** Such a page takes two reads, until that node lags enough to get only a quarter of a page.
