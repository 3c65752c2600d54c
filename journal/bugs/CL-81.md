# CL-81: After one short pause, a distant Java client refuses reads for as long as its load lasts

Status: fixed, by undoing its cause; no release had it

**Found by** the independent tester of the client fixes (a model), on real processes.

**How it showed.** With a round trip of 300 ms and 300 reads/s, a third of them of 40 KB, one node was paused for 1.2 s. About 100 reads/s then got `OVERLOADED` until the run ended, with healthy nodes and an idle link.
Without a fault, at 100 Mbit/s, one oversized batch made each later batch that fitted the timeout lose 17 to 35 of 160 reads.

**Cause.** The second attempt at [CL-53](CL-53.md#the-reads), commit 413f1741, limited a connection's reads to its replies in 237 ms. A round trip above that shrank the limit, and also counted as evidence of a slow link. So did the reads that the limit itself kept unsent.

**Fix.** The commit is undone. Subtracting the round trip would have added a rule to a design that had now failed healthy reads twice.

**Tests.** `pause_leaves_distant_client_overloaded.py` and `batches_that_fit_stay_refused.py` each failed 4 of 4 runs with that commit, and passed on its parent.

**Cost.** CL-53's reads are a known issue again.
