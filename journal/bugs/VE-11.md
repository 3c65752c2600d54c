# VE-11: Fast clocks at a restart of all nodes hide live values

Status: fixed, with a documented limit

**Found by** the promise check, and shown again by the independent history tester (a model): 50 of 50 values were missing while `HEALTHY`.

**Cause.** A new process resumed the stamp clock from its last save, so only wall clocks measured the outage.

**Fix.** The saved clock has the host's monotonic and wall times and the disk lineage. A process of the same lineage runs in the same boot, and adds the monotonic difference, or in another time namespace the lesser of the two. If that is within a second of the monotonic one,
it assumes no outage. A container that raises its monotonic clock while its wall clock is fast would advance the stamp clock too far.

**Remainder.** After a reboot of all hosts, no node can tell fast clocks from a long outage ([ttl-invariant.md](../ttl-invariant.md)). Nothing is freed, and the values return with correct clocks. Values that are written after the outage are not affected ([VE-35](VE-35.md)).
A value that was written under slow clocks between two such outages loses up to the length of the earlier ones, and does not return.

The independent time-limit reviewer (a model) found a variant without fast clocks at the reboot. While one member has not returned from it, each new process measured the outage again, so a later restart under fast clocks hid 50 of 50 values.
The first measurement is now saved, and a rebooted node takes it from a peer whose clock equals its own. `DowntimeTest.restartUnderFastClocksHidesNoValueWhileAMemberIsDown` failed without that, and `fast_clock_restart_hides_values_with_member_down.py` passes.

## Why no fix is possible

All hosts are down for an hour with correct clocks, or for a minute and start 59 minutes fast. Every disk and clock is equal, and a TTL of 30 minutes has ended in the first history only. A refusal would apply to both, so every ordinary outage would refuse such keys for its own length.

For the second case, an hour's outage under correct clocks is followed by a write under clocks an hour slow, their correction and an immediate reboot. Or an immediate reboot under clocks an hour fast is followed by their correction, the write and an hour's outage.
The disks and clocks are equal again. If the first history runs on after its correction, the second has fast clocks again for that time.

**Tests.** `DowntimeTest.restartOfAllProcessesUnderFastClocksChangesNoExpiryTime` failed without the fix, and `rebootOfAllHostsUnderFastClocksHidesNoValue` and `secondOutageShortensNoTtlOfAWriteUnderSlowClocks` are expected to fail. The oracle no longer excuses anything for a plain crash;
3,000 seeds then had no expiry failure. `fast_clocks_at_restart_hide_live_values.py` passes.

**Cost.** The saved clock and the clock samples have a few more numbers.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

A history of offsets now dates a write between two outages, so no earlier outage counts towards its TTL, and `secondOutageShortensNoTtlOfAWriteUnderSlowClocks` passes. That takes the other side of the second proof: its mirror history now expires late. An outage enters the history once all members have returned, so with a member down the old side remains. Fast clocks at the reboot are a limit, whose test is `fastClocksAtTheRestartDestroyNoValue`.
