# ME-27: A copy displaces the last copy of a write while a member that is no peer is silent

Status: fixed

**Found by.** Seed 1319 of `CLONES`, once the simulated operator no longer accepted data loss for every conflict ([CK-2](CK-2.md)).

**How it showed.** A clone got its original's name while a member that was recovering from a lost disk had not confirmed that node. It was not shown on real processes.

**Cause.** The check of a move required answers only from replication peers, and probed no disk. Any member can hold the second copy of a `HINTED` write.

**Fix.** Invariant: a directory is given up automatically only if every member answers from a working disk.

**Tests.** Both cases of `ClonedDiskTest.copyDoesNotDisplaceAWriteWhoseSecondNodeIsNoPeer` failed before. 1,500 seeds of `CLONES` then passed with no operator.

**Cost.** A node that moves while any member is down or has a failing disk needs `node replace NAME --accept-data-loss`. The independent reviewer (a model) showed that the forced removal of that member is refused too, and that no message named the way out. The refusal and the runbook now do.
