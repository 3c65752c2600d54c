# BK-12: Smaller defects of the commands

Status: fixed

The independent operator tester (a model) saw three defects once each: `cluster stop` on a copied directory stopped the original, commands exited with 0 when their output failed, and backups of 0.2.0 had the format number of 0.1.0.

**Cause.** `cluster.json` names absolute directories. Print streams hide their errors. Nobody raised the number.

**Fix.** A `cluster.json` whose original still exists elsewhere matches none of its processes. Every command checks standard output before it exits with 0. New backups have `format_version` 2.

The reported stall, with one replica down and another not caught up, has no fix: no read quorum exists, so a page could lack acknowledged writes. `--timeout` ends the wait with an error, and
`BackupTest.pageFailsWithoutTwoCaughtUpReplicas` requires the refusal.

**Tests.** `ClusterFileTest` and `MainTest.commandWhoseOutputFailsExitsWithOne` failed without the fix. `BackupIT.restoresArchivedBackup` restores both earlier releases.

**Cost.** Earlier releases refuse a new backup.
