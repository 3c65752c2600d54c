# FE-19: One refused write stops the feed and increments while two replicas are full

Status: fixed for keys up to 2 MiB

An independent feed tester (a model) found it on real processes. The fix of FE-14 caused it. After one refused `KV.PUT`, `START` stayed at 206 of 900 keys, and `weir backup --since` failed after 120 s.

**Cause.** The write stayed on the third replica. A page passed no key before a second node had stored its state.

**Fix.** `WriteBack` tells a refusal from a missing answer. If every other replica of the read refuses the state, the feed delivers it, as full backups do.

**Tried.** On paper, delivering only what two replicas have. The position would pass the write's entry, and a retry that gets `OK` adds none on that replica, so `caught_up` could be wrong.

**Tests.** `ChangeFeedTest.passesARefusedWriteThatFullReplicasCannotStore` failed without the fix. The script is `failed_write_stops_feed_on_full_disks.py`.

**Cost.** If the only disk is lost before a second replica can store the write, a consumer keeps that unacknowledged write, as in 0.4.0. A reply does not name its cause, so a full queue counts as a refusal too.
A key above 2 MiB has no write-back, and still stops the feed until a second replica has space. `consumerDropsARefusedWriteWhoseOnlyDiskIsLost` and `passesAnOversizedKeyThatFullReplicasCannotStore` are expected to fail.
