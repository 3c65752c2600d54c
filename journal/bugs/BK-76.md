# BK-76: After one node's fast clock, a restore removes a restart that followed a rollback

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**Found by.** The independent tester of the backup fixes (a model), on real processes.

**How it showed.** One node started with a clock that was an hour fast, and later served a backup. All disks were rolled back, and a writer restarted without an epoch. Restoring the backup removed 100 of 100 restarts, in the cluster and in a standby.

**Cause.** The second fix of BK-57 spared only writes that followed the highest wall time in the backup's record. The node had recorded its own correction, so that time was an hour ahead, although no write had it.

**Attempt.** That fix is undone, because a node's record of a step is no evidence of the cluster's history. The loss now needs no fast clock, as before the fix. BK-57 has the attempts, and what is left to try.

**Test.** `backup_after_fast_clock_drops_restart.py` is expected to fail, also with `--control`.
