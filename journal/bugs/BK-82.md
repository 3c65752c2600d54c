# BK-82: A backup of format 2 that outlasted the upgrade exited with 0

Status: fixed

**Found by** the independent operator-tools tester (a model), by reading. The fixer confirmed it on real processes.

**How it showed.** A backup of a cluster of 0.3.0 was killed, and resumed after the upgrade and 100 writes with a `WRITER` and a `TTL`. It exited with 0. This release restored it, but 0.3.0 failed with "is damaged: malformed key state: no marker".

**Cause.** The format is chosen once, at the start ([BK-56](BK-56.md)). After the upgrade, nodes send states that 0.3.0 cannot decode.

**Fix.** After the last page of a backup in an earlier format, the command asks the cluster whether the upgrade has ended. If so, it completes the backup, says that 0.3.0 may be unable to restore it, and exits with 1.
Converting the states instead would drop their expiry times and origins.

It asks one node. By reasoning, a node that has not yet learned of the upgrade's end can still let it exit with 0.

**Tests.** `CompletenessTest.backupOfFormat2FailsAndStaysRestorableIfTheUpgradeEnds` failed without the fix, for a running and a resumed backup. On real processes, the same steps now exit with 1.

**Cost.** One request. Such a backup exits with 1 even if none of its states is new.
