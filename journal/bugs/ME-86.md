# ME-86: An isolated start of a copy turns a later reboot into a false `DATA_LOSS`

Status: redefined

**Found by** the independent tester of that fix (a model), on real processes.

**How it showed.** A copy of n1's directory was started once on an isolated machine. n1 then rebooted while n2 replaced its disk. Later n1 ran on the copy, and returned to its own disk.
The cluster was `HEALTHY` before each step. `DATA_LOSS` named n1 and n2 in 2 of 2 runs, and all keys were present.

**Cause.** The copy reports the position of its isolated process, which n1's reboot skips. That reboot then counts as a rollback beside n2's empty disk.

**Why the fix of ME-75 stays.** There, the skipped process had acknowledged writes with the replica that then lost its disk. No position shows whether it has, and a missed `DATA_LOSS` is worse than a false one ([ME-73](ME-73.md)).

**Fix left to try.** A directory saves which of its processes have stored a write, and only those count against another directory's start. The log offset is no substitute: see the second attempt at [ME-84](ME-84.md).

**Tests.** `LateDiskTest.isolatedStartOfACopyDoesNotTurnARebootIntoARollback` and `unreported_process_turns_reboot_into_rollback.py --trial` are expected to fail.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. This history raises that warning instead of `DATA_LOSS`.
