# BK-38: `replication wait` succeeds for a standby that has lost its data

Status: fixed

**Found by.** The audit of the limits, and the independent backup tester (a model).

**How it showed.** `wait` exited with 0 after the standby had lost two disks (371 of 371 keys missing), and after it was formed again (2,000 of 2,000).

**Cause.** A stream with nothing to send never contacted the target, and nothing recorded its losses.

**Fix.** `LinkMonitor` follows the target's change feed with a *probe*, a cursor that selects no key. A stream's progress is reported only after a later probe has caught up, which proves the cluster id and a counted quorum for each partition.
The feed expires the probe after a `DATA_LOSS` or a rollback of all disks, and the streams then copy all keys again. The probe's resolved stamp trails the stamp clock by 10 s instead of following the watermark, so recent snapshots are detected too.

**Tried.** The first version detected a rollback by a fall of the target's stamp clock. It was replaced, because a stopped link misses that fall.

**What remained.** By reading, a rollback by under about 10 s, or one that the cluster itself cannot detect because a stopped node's disk is intact, expires no probe. A standby of 0.4.0 is checked only for its cluster id.

**Tests.** `CompletenessTest.idleLinkCopiesAllKeysAgainAfterLossInStandby` and `ChangeFeedTest.expiresAProbeOnlyIfDisksReturnToSnapshots` fail without their fixes. `waitFailsWhenStandbyIsAnotherCluster` covers the identity.
`wait_succeeds_after_standby_data_loss.py`, `wait_succeeds_for_rebuilt_standby.py` and the new `wait_succeeds_after_standby_rollback.py` pass.

**Cost.** Ten listings a second on the target, and a reported lag of 200 to 450 ms when idle. A stop beyond the target's retention now causes a full copy. The command of 0.4.0 cannot read the new `replication.json`.

## Positive evidence

**Fix.** The probe now has [witnesses](BK-36.md#a-cursor-proves-its-history), so a rollback of any length expires it, also beside a stopped node with an intact disk.
A standby of 0.4.0 can give no such evidence. `replication wait` fails and says so, the link keeps copying, and it copies all keys again once the standby is upgraded.

**Tests.** `ChangeFeedTest.expiresAProbeAfterARollbackToRecentSnapshots` and `CompletenessTest.waitFailsUntilStandbyOfRelease040IsUpgradedAndCopiedAgain` fail without the fix. The script is `short_rollback_keeps_undone_writes.py --standby`.

**Cost.** No `wait` during a standby's upgrade, and one full copy after it. Upgrading the standby before the link avoids both.
