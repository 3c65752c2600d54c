# FE-16: One run of `weir bench` ended with 9,477 `FEED_GAP`

Status: not reproduced

An audit of the journal (a model) found the run in [the feed's entry](../change-feed.md#faults-on-real-processes). It had kills, reboots and disk stalls at a load of about 118, and its check could not tell a backlog from a gap. The control that showed a backlog had no reboots or stalls.

**Cause.** Unknown, because its logs were not kept. A backlog or [FE-6](FE-6.md) would look the same.

**Tried.** After the fixes of FE-1 to FE-14, the checker of the independent feed tester (a model) ran twice for 240 s on a busy host. One run had kills and power losses of all nodes, slow disks and ring changes.
The other had kills, power losses, a stalled disk, and erased and rolled-back disks. Their consumers missed none of 112,262 `OK` writes and deletes.
