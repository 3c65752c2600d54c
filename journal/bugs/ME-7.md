# ME-7: One restart of an empty node hides DATA_LOSS

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** 1,000 of 1,000 writes were gone, and no check failed.

**Cause.** Each start raises the log position above the peers' records.

**Fix.** Invariant: a directory keeps the positions of its starts until all peers have checked them (`RecoveredPositions`).

**Tried.** The first version kept only the first and the latest start, and the reviewer (a model) hid a rollback between them. It also made a rebooted new member report its copy as lost, in about 1 of 3,000 seeds.

**Tests.** The first two cases of `DataLossReportTest` failed before; the third failed on the first version. `FalseDataLossTest.rebootOfANewMemberThatOnePeerHasNeverAnsweredIsNoLoss` failed on the first version. `restarted_empty_node_hides_data_loss.py` passes.

**Cost.** Two blob writes at each start.
