# BK-39: Backups and `replication wait` omit `HINTED` writes

Status: fixed

**Found by.** The audit of the limits, and the independent backup tester (a model).

**How it showed.** `wait` exited with 0 while 46 of 46 `HINTED` writes were only on two nodes that were cut off.

**Cause.** Both commands rest on quorum reads, and neither looked at hints.

**Fix.** Both first run a `DeliveryCheck`. A write is on two holders on different hosts, so a partition has a gap only if two such holders, not both replicas, have not passed on what they had when the check began.
A fallback proves that by a scan that a quorum confirms, and a replica by another replica's sync. One host that is down therefore leaves no gap.
A backup with a gap is completed, and exits with 1. `wait` asks the link for a check through a file, because a continuous check would scan the hints throughout an outage.

A fallback needs no scan since [BK-60](BK-60.md). A transfer target had no proof at first, so a transfer beside a stopped holder was a gap until it ended. `TargetDelivery` now offers the target's writes above the watermark to the replicas, once a check has lasted 5 s.
`oneStoppedNodeLeavesNoGapDuringATransfer` and `writeOnTransferTargetAndStoppedReplicaIsGapUntilItsDelivery` failed before. That scan grows with the partition's writes during the transfer, and was not run on real processes.

**What remains.** With members of 0.4.0 or earlier, the commands use the status, in which any older hint is a gap. Such a fallback reports the same count and age for a spare copy as for a write that only it and the stopped node have.
`backup_of_0_4_0_fails_with_one_node_down.py` is expected to fail.

**Tests.** `BackupFaultTest.hintedWriteIsGapUntilItsDelivery`, `CompletenessTest.waitFailsUntilHintsAreDelivered` and `backupWithUndeliveredHintsFailsAndStaysRestorable` fail without the fix. `oneStoppedNodeLeavesNoGap` covers availability. `wait_omits_hinted_writes.py` and its control pass.

**Cost.** One query of all members per poll. With two related nodes down, a backup waits for `--timeout` and exits with 1. `wait` needs write access to `--dir`.

**In 0.5.0.** The remaining case needed a member of 0.4.0 beside this release. Peer protocol 8 has none.
