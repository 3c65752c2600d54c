# BK-83: A backup that continues during a forward step of the clocks revives replaced values

Status: fixed by [the plain merge](../restore-as-merge.md)

**Found by** the independent tester of the backup fixes (a model), on real processes.

**How it showed.** All wall clocks stepped forward by an hour during a backup, and clients wrote sequence 1. After the correction they replaced or deleted it, and a second backup ran.
Another cluster restored the later backup first, and showed sequence 1 of 200 of 200 keys, in 2 of 2 runs. The control, 0.4.0 and the build before the fix of [BK-77](BK-77.md) pass.

**Cause.** It is a regression of that fix. `FileStart.recordClocks` takes the step for an outage, since both lower the stamp clock's offset, and moves the file's start an hour ahead.
The manifest's correct start had capped the time in `CoverExtensions.isCopiedBefore`. Without the cap, sequence 1 passes for a restart.

**Attempts.** None of its own. It is the clock-step case of [BK-57](BK-57.md), whose attempts failed, for a backup that started under correct clocks.
The fix of BK-77 stays: it covers outages and rollbacks during a backup, which need no wrong clock.

**Test.** `backup_across_clock_step_revives_value.py` is expected to fail.
