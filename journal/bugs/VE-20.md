# VE-20: A restart of all nodes revives expired values

Status: fixed, with a documented limit

**Found by** the independent history tester (a model). With `ttl.count_downtime=false`, 200 of 200 expired values returned for up to 12.6 s. With the default, an identical retry revived them.

**Cause.** The stamp clock resumed from a save up to 10 s old. A retry then had the lower stamp, and the lower stamp wins a merge.

**Fix.** A process in the same boot continues the clock ([VE-11](VE-11.md)). A clean stop saves it. After a power loss it resumes above the latest stored stamp, so a retry never wins.
That last step is skipped while the node has unconfirmed writes, whose lag may be unsaved.

Merging two copies to the lower stamp and the lower wall time was rejected by reasoning: the result can leave the range of its stamp's lag, and be freed early.

The independent time-limit reviewer (a model) found that wall clocks which were set back during a restart had the same effect, and a power loss still lost up to 10 s. Invariant: no expiry that a quorum read has shown is undone.

- A process with the same time namespace offsets counts monotonic time alone.
- The clock is saved every 3 s. A rebooted replica counts for no read for 5 s, so the clock has passed its earlier value by then.
- A node records and saves each backward step of wall time. What had expired on both clocks stays expired; before, it returned for an eighth of its TTL plus 2 s.

A read that waits for a save was rejected by reasoning: one stalled disk would fail its node's reads.

**Remainder.** A reboot of all hosts under slow clocks does not count that outage. With `ttl.count_downtime=false`, values also return if no node could save its clock before the power loss.

## Why no fix is possible

An hour's outage of all hosts that ends with clocks an hour slow leaves the same disks and clocks as an immediate reboot. A TTL of a minute has ended in the first only.
With `ttl.count_downtime=false`, all disks stall for an hour before a short power loss, or the power is lost at once for an hour. The disks and clocks are equal again, and Weir has run for the TTL in the first history only.

**Tests.** `DowntimeTest.retryAfterPowerLossOfAllHostsRevivesNoExpiredValue`, `powerLossOfAllHostsRevivesNoExpiredValueWithoutCountingDowntime`, `restartOfAllProcessesUnderSlowClocksCountsTheOutage`, `backwardStepOfAllWallClocksRevivesNoExpiredValue`
and `LifecycleTest.savesTheStampClockAtACleanStop` failed without their fixes. `rebootOfAllHostsUnderSlowClocksCountsTheOutage` and `powerLossAfterStalledSavesRevivesNoExpiredValueWithoutCountingDowntime` are expected to fail.
`slow_clock_restart_revives_expired_values.py` and `restart_revives_expired_values.py` pass, the latter also with `--retry`. `clock_stops_change_expiry.py backward-step` showed 100 of 100 expired values on 0.2.0, and passes.

**Cost.** One more small file is synced every 3 s. After a power loss the clock can resume up to 1,024 ms above its last stamp.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

Both remainders are limits, by the proofs above. `rebootOfAllHostsUnderSlowClocksHidesNoValue` and `unsavedUptimeHidesNoValueWithoutCountingDowntime` check that the value is shown, and expires within one TTL.

**With [one cluster clock](../cluster-clock.md).** A backward step of all wall clocks can again show an expired value, until its measured age has reached its TTL. A retry gets its whole TTL by design.
