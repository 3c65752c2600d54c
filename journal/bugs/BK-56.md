# BK-56: The earlier release refuses the backup that precedes an upgrade

Status: fixed

**Found by.** The review of 0.4.0 that listed its known bugs (by models).

**How it showed.** The way back from an upgrade is a restore into the earlier release. The changelog advised the new `weir backup`, whose format 0.3.0 refuses.

**Cause.** The command always wrote its own format.

**Fix.** It writes format 2 while the cluster has a member of 0.3.0. Format 3 is unchanged, so 0.4.0 restores a backup of its clusters.

**Tests.** `CompletenessTest.backupBeforeUpgradeHasManifestOfRelease030` fails without the fix. `last_release_refuses_backup_before_upgrade.py` passes with 0.3.0, with a mixed cluster and with 0.4.0.

**Cost.** Such a backup is not compressed.
