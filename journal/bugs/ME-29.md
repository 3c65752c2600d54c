# ME-29: Two rollbacks that a peer reveals late raise no DATA_LOSS

Status: partly fixed

**Found by.** The membership fixer (a model), from a lead.

**How it showed.** In the simulator, both copies of a write were rolled back while the only peers that knew their later positions were down. The write was lost, and no `DATA_LOSS` appeared for its partition, even after those peers returned.

**Cause.** Two copies had to be known as lost when one synced from the other. A rollback that was revealed later counted as repaired in every synced partition.

**Fix.** Invariant: the report does not depend on when a peer reveals a rollback. A node saves each sync between two copies that were not caught up, with the recent starts of both directories. Peers tell each other which of their starts turned out to be rollbacks.

**Tried.** The first version saved a range of incarnations. Seed 2 then reported a false loss: a peer had restarted under a fast clock, and its next directory's first start fell into that range. It now saves the starts themselves.

**Tests.** All four cases of `LateRollbackTest.lossOfTwoCopiesIsReported` failed before. Its two other tests guard against false reports.
`unobserved_rollback_discards_writes.py` has such a history on real processes. It used to end `HEALTHY`, and was inconclusive after the fix. It now requires `DATA_LOSS`, and acknowledges it.

**Cost.** One new blob, which keeps the last 256 such pairs of processes, and a new field in the reply to a position report.

## Why no fix is possible

This concerns rollbacks that no directory has recorded. While the third replica is down, two acknowledge a write, and are restored to snapshots from just before it. All disks then equal those of two nodes that rebooted at that moment and lost nothing.
`DataLossReportTest.lossIsReportedAfterTwoUnobservedRollbacks` is the expected failure.

## A rollback that the node itself notices

The independent tester of the last fixes (a model) rolled one replica back without a reboot and erased another, while the third was stopped. 400 of 400 `OK` writes were lost without `DATA_LOSS`, in 2 of 2 runs and on 0.2.0.
The proof above does not cover this: `DiskEvidence` logs the rollback, but only the positions that peers remember count as one. A fix would report that evidence to the peers durably. It was not tried.
`rollback_and_empty_disk_report_no_loss.py` is the expected failure.
