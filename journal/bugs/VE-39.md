# VE-39: An outage of all hosts does not count if one was suspended

Status: fixed, with a documented limit

**Found by** the independent versions reviewer (a model), on real processes, also on 0.2.0. Four hosts rebooted for 60 s while the fifth was suspended. With correct clocks, quorum reads showed 100 of 100 values for 60 s after their TTL.

**Cause.** A resumed node counts as one that kept running, so the others drop their assumed outage.

**Fix.** None was built.

## Why no fix is possible

In one history four hosts are down for an hour while the fifth is suspended. In the other they reboot at once, and all wall clocks step forward by an hour. Every disk, memory and clock is equal, and a TTL of a minute has ended in the first only.
Weir answers for the second, because a wall-clock error must not hide a value while one node has kept running.

This assumes that no clock counts the suspension, as when a hypervisor pauses the host and its wall clock is then stepped. Linux counts its own suspension in `CLOCK_BOOTTIME`.
Reading that was not built: it would advance the clock that frees values, and no test here can suspend a kernel.

**Tests.** `DowntimeTest.outageCountsIfOneHostWasSuspended` is expected to fail.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

A kernel suspension now counts as downtime, and `outageCountsIfOneHostWasSuspended` passes with one. No real kernel was suspended. A pause by a hypervisor is a limit, whose test is `outageHidesNoValueIfAHypervisorPausedOneHost`.
