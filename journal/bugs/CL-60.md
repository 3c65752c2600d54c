# CL-60: A request that waited in a paused node's socket revives a replaced value

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** The Java client sent writes to a paused coordinator, and got `OK` for its hedges. The values were replaced, expired and forgotten. When the node resumed, 37 of 50 keys showed the old value again, and 27 of 50 acknowledged writes of a restarted sequence were lost (2 of 2 runs).

**Cause.** A coordinated write carries no time. The node started its deadline when it read the socket, and stamped it as a new write.

**Fix.** Invariant: a node runs no request that has waited in its own sockets for `tombstone.grace_ms`, the shortest time for which a key remembers a write.

- `StaleInputGuard`, on the client and HTTP ports, closes every connection once its loop finds that it has not run for that long, including a suspension of the host. It checks before and after each read, so the order of timers and reads does not matter.
- The kernel also accepts connections during a pause. `TCP_INFO` gives their age, so only the old ones are closed. Closing all that arrive soon after the pause was rejected: it has no exact end, and refuses fresh clients.
- The Java client resets a connection that it abandons. After a plain close, its kernel retransmits the requests for minutes.

The independent tester of this fix (a model) then showed the same loss with a paused proxy, in 2 of 3 runs. The proxy now has the guard too, with the least possible grace period of 5 s. `paused_proxy_revives_replaced_write.py` passed once with it. `ProxyTest.closesItsConnectionsAfterAPause` fails without it. A proxy under load needed [CL-71](CL-71.md).

A time in each coordinated write was rejected, because it would not protect released clients and stock libraries.

A request that the network holds for the grace period is still a new write, like an application's late retry. A hypervisor's pause that stops all of the guest's clocks is invisible to the guard, and was not tested.

**Tests.** `StaleInputGuardTest` and `ClientFaultTest.resetsAConnectionThatItAbandons` failed without the fix. `paused_node_revives_acknowledged_write.py` passed once with the fix.

That script was inconclusive for a while after [VE-56](VE-56.md), because a purge needs scarce disk space. Without the purge it passes also with the fix disabled, so that variant was dropped.
Two attempts with filled volumes saw no purge either, which looked like a bug of the purge. They had left 512 and 1,032 MiB of a 2.5 GiB volume free, but a node reserves at most a tenth of its volume, so that disk is low only below 512 MiB.
A repeat of the second showed no `DISK_FULL` in 125 s. With a reserve of 64 MiB and 32 or 72 MiB free, the keys were purged 45 s after the volumes filled.
The script now shrinks the volumes. It passed on this release, and failed on 0.4.0 with 1 of 50 acknowledged writes lost (1 run each).

**Cost.** Idle clients must reconnect after such a pause. Four clock readings per socket read, and one `getsockopt` per connection. Not measured.
