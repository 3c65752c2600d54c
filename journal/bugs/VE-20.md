# VE-20: A restart of all nodes revives expired values

Status: partly fixed

**Found by** the independent history tester (a model). With `ttl.count_downtime=false`, 200 of 200 expired values returned for up to 12.6 s. With the default, an identical retry revived them.

**Cause.** The stamp clock resumed from a save up to 10 s old. A retry then had the lower stamp, and the lower stamp wins a merge.

**Fix.** A process in the same boot continues the clock ([VE-11](VE-11.md)). A clean stop saves it. After a power loss it resumes above the latest stored stamp, so a retry never wins.
That last step is skipped while the node has unconfirmed writes, whose lag may be unsaved.

Merging two copies to the lower stamp and the lower wall time was rejected by reasoning: the result can leave the range of its stamp's lag, and be freed early.

**Remainder.** With `ttl.count_downtime=false`, a power loss of all hosts shows a value that expired since the last save or write again, for up to 10 s.

The independent time-limit reviewer (a model) found a variant with default settings, which 0.2.0 has too: all processes restart with wall clocks that were set back meanwhile. The lesser of the two clock differences is then 0, and expired values were read up to 27 s late.
The monotonic difference alone is unsafe, because a container can offset that clock; comparing the time namespace's offsets was not tried. `slow_clock_restart_revives_expired_values.py` is expected to fail.

**Tests.** `DowntimeTest.retryAfterPowerLossOfAllHostsRevivesNoExpiredValue` failed without the fix, and `powerLossOfAllHostsRevivesNoExpiredValueWithoutCountingDowntime` is expected to fail. The save at a clean stop has no test of its own.
`restart_revives_expired_values.py` passes, also with `--retry`.

**Cost.** After a power loss the clock can resume up to 1,024 ms above its last stamp.
