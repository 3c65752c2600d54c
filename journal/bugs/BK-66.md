# BK-66: A backup omits `HINTED` writes after one disk replacement

Status: fixed

**Found by.** An independent tester (a model), on real processes. The fix of [BK-39](BK-39.md) was incomplete.

**How it showed.** Two of six nodes were cut off, acknowledged writes with `HINTED`, and stopped. One returned with an empty disk. `weir backup` and `replication wait` exited with 0 and lacked 200 of 200 keys, which the stopped node still had.

**Cause.** `DeliveryCheck` counted a holder without data as having delivered, and a gap needed two holders that had not. It ignored a banned holder too.

**Fix.** Invariant: a holder that has lost its copies proves nothing about the writes that it shared.
Each report names the nodes that `LastCopyTracker` has not confirmed since a loss of that disk. One such node that has not delivered is a gap. So is one beside a banned or silent holder. The spare copies of writes that the lost disk had stored need a scan.

**Wrong guess.** The first version still asked whether the banned node shared a host. A deleted member shares one with every node, and a test found the gap closed before the returning replica had been synced.

**What remains.** A reboot does not count as a loss, since one host that is down would then fail many backups. A rollback counts once its node has detected it.

**Tests.** All five cases of `BackupFaultTest.lastCopyOnStoppedNodeIsGapAfterTheLossOfItsPartner` failed before. `backup_omits_hint_after_disk_replacement.py` passes.

**Cost.** After a disk loss or a forced removal, backups exit with 1 for as long as a related node is down and not removed. They stay restorable.
