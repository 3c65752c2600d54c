# BK-72: A backup without cursors advises `--since`

Status: fixed

**Found by** the independent operator-tools tester (a model), on real processes.

**How it showed.** A backup of a 0.3.0 cluster with undelivered hints exited with 1, and advised a backup `--since` it. Each such backup was refused, also after the upgrade.

**Cause.** A cluster without a change feed gives no cursors, and the advice did not depend on them.

**Fix.** The message advises `--since` only if every partition has its cursor, and otherwise a full backup.

**Test.** `CompletenessTest.backupWithGapAdvisesAnIncrementOnlyIfItHasCursors` fails without the fix. The run on real processes was not repeated.

**Cost.** None.
