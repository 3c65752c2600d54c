# BK-60: With one node down under load, a backup times out on hints

Status: fixed

**Found by.** An independent backup tester (a model). By reading, it is a regression from [BK-39](BK-39.md).

**How it showed.** One of five nodes was dead for 2 minutes, under about 16,000 writes/s on a busy host. With 975,000 and with 847,000 hints, the backup waited for its default timeout and recorded a gap that names three healthy nodes, which means exit status 1.
With 446,000 hints it waited for 89 s and passed. By reading, `replication wait` has the same delay.

**Cause.** For each check, `Handoff.requestDeliveryToQuorum` makes a fallback scan all its hints again as background work, although the live replicas have nearly all of them.

**Fix.** Invariant: a fallback knows which of its hints a quorum may lack.

- Nearly all hints are spare copies. Each now names the replica that stored its write first, and counts as delivered once another replica has synced from that one.
- `QuorumProgress` lists the keys of the other hints until a quorum confirms them. While an owner is unresponsive, `Handoff` offers those keys first.
- A scan remains for a partition whose hints precede the process or exceed that list's 16 MiB, and for a check that has lasted 5 s.

**Tried.** The first version forgot a key that an owner had missed, and asked for a scan. It passed the simulator's tests and failed the script: 3% of the writes got `HINTED` there, so by reading such misses were frequent.
Not counting spare copies towards `HINTED` was rejected by reasoning, because it delays writes beside a dead and a slow node.

**Tests.** `BackupFaultTest.checkBesideStoppedReplicaOffersNoSpareCopies` failed before. `spareCopyOfStoppedReplicaIsGapUntilItsDelivery` and `hintThatTheSecondReplicaMissedFailsTheCheckUntilItsDelivery` guard against a false success.
In one run of `hint_scan_fails_backup_with_one_node_down.py` on 4 shared cores, with 842,000 hints, copying began after 10 s.

**Cost.** A spare copy carries a node's name, behind the gate of protocol 7. The effect on a write's time was not measured.

**In 0.5.0.** The [replication stream](../replication-stream.md) replaced that fix. A first check may list each spare copy once, and later checks list none, which `BackupFaultTest.checksBesideStoppedReplicaListEachSpareCopyAtMostOnce` asserts.
That is weaker than the old test, so the script ran again, once, at 44482004: with 1,390,000 hints, copying began after 9 s and the backup succeeded.
