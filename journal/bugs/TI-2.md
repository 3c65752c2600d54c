# TI-2: Catch-up is held at 512 KiB/s on ordinary slow disks

Status: fixed

**Found by.** The independent liveness tester (a model).

**How it showed.** With 15 ms syncs on every node, 1,451 of 2,000 writes were missing 60 s after a pause of 20 s.

**Cause.** Any disk above the absolute latency limit counted as sick, which suspends the rate of recovery and its floor.

**Fix.** A disk counts as sick only if it also takes 3 times as long as the peers' median, which is the rule of the cool-down.

**Tests.** `SlowDisksTest.keepsTheRecoveryFloorOnEquallySlowDisks` failed before the fix. The script is `catch_up_held_at_floor_rate.py`.

**Cost.** On uniformly slow disks, recovery takes at least 8 MiB/s from each node.
