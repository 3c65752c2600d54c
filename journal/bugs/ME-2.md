# ME-2: HEALTHY while an aborted transfer's target holds the last copy

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** `status --wait` passed 1.3 s after `transfer abort`. Erasing or removing the target then lost over 95,000 of 100,000 writes.

**Cause.** A target's hint age ignores the partitions that it receives, and a sample from that time confirmed the node after the abort.

**Fix.** Invariant: only deliveries and syncs that began after a node's last change of role, as replica or target, confirm it. A pending backfill also keeps it unconfirmed, and a rollback that a running process learns of starts the tracking.

**Tests.** `DataLossCheckTest.targetOfAbortedTransferIsNotConfirmedBeforeItsHandoff` failed before. `healthy_while_aborted_target_holds_last_copy.py` passes, also with `--remove`. The simulator now erases one more disk at the first healthy status: 1,199 times in 3,000 seeds, with no lost write. That check was not tried on a planted bug.

**Cost.** `HEALTHY` can come later after a restored disk.
