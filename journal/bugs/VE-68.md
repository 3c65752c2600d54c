# VE-68: During the upgrade, a coordinator of 0.4.0 hid a restart that got `OK`

Status: fixed

**Found by** an independent tester (a model). It came with the fix of [VE-55](VE-55.md), whose entry had it as a cost.

**How it showed.** Sequence 100 expired on one side of a partition, and sequence 1 then got `OK` on the other. For 3 to 4 s after the partition, quorum reads through a node of 0.4.0 lacked up to 61 of 100 keys.

**Cause.** 0.4.0 hides a restart unless a replica has [flagged](VE-50.md) the higher marker. 0.4.1 wrote no flags, also while a member ran 0.4.0.

**Fix.** Until every member runs 0.4.1, repair, handoff and the merge of a quorum read add that flag beside every restart. Its coordinators then show what those of 0.4.1 show.

**Not covered**, by reading: a higher marker that only a client's context or a restore brings, or that is stored between a restart and the lookup before it. The store's rules have no gate.
The flag then follows with the next read through 0.4.1, or the next repair of the key.

**Tests.** `UpgradeRestartTest` failed without the fix. It checks the flag, because the simulator does not run 0.4.0's reads. The script is `old_coordinator_hides_restarted_ok_write.py`.

**Cost.** During an upgrade, repair looks up the metadata of every fetched key.
