# ST-34: A node reports `HEALTHY` before it has checked a damaged run

Status: fixed

**Found by** the independent storage tester (a model).

**How it showed.** A tenth of a file of runs was zeroed, and one read found that. 15 s later `weir status --wait` exited with 0, while the node lacked 219 of 220 of those values.

**Cause.** The scrubber's sweep skips the live entries of runs, which `RunMerger` rewrites. The sweep ended first, and removed the segment from the set that the status reads.

**Fix.** The sweep of a run's segment starts only once no active run uses it. The segment therefore stays damaged through the rewrite, and the sweep also sees the values that were pinned meanwhile.
A restart also forgot the damage that a read had found, until the scrub reached it. `DamagedSegmentsFile` now saves the ids within a second.

**Test.** `RunFaultTest.faultLastsUntilEveryValueOfDamagedRunIsChecked` failed without the fix, and `faultOfDamagedRunSurvivesRestart` covers the restart. The script is `healthy_while_damaged_run_is_unchecked.py`.

**Cost.** `DISK_ERROR` lasts longer, and on a full disk until the rewrite has room.
