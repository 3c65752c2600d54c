# FE-19: One refused write stops the feed and increments while two replicas are full

Status: fixed

An independent feed tester (a model) found it on real processes. The fix of FE-14 caused it. After one refused `KV.PUT`, `START` stayed at 206 of 900 keys, and `weir backup --since` failed after 120 s.

**Cause.** The write stayed on the third replica. A page passed no key before a second node had stored its state.

**Fix.** `WriteBack` tells a refusal from a missing answer. If every other replica of the read refuses the state, the feed delivers it, as full backups do.

**Tried.** On paper, delivering only what two replicas have. The position would pass the write's entry, and a retry that gets `OK` adds none on that replica, so `caught_up` could be wrong.

**Tests.** `ChangeFeedTest.passesARefusedWriteThatFullReplicasCannotStore` failed without the fix. The script is `failed_write_stops_feed_on_full_disks.py`.

**Cost.** If the only disk is lost before a second replica can store the write, a consumer keeps that unacknowledged write, as in 0.4.0. A reply does not name its cause, so a full queue counts as a refusal too.
A key above 2 MiB has no write-back, and still stops the feed until a second replica has space. `consumerDropsARefusedWriteWhoseOnlyDiskIsLost` and `passesAnOversizedKeyThatFullReplicasCannotStore` are expected to fail.

## The loss of the only disk

**Fix.** The node's [witness](BK-36.md#a-cursor-proves-its-history) records that it has the sole copy of a delivered write, until the resolved stamp passes that time. If the node lacks its position before then, or is removed or overdue and owns none of the slots, the cursor expires.
A state leaves from one disk only if each replica that lacks it reports a full or failing disk. That rule needs no write-back, so it also passes a key above 2 MiB.

**Tried.** Recording a sole copy after every refusal. Seed 900010280 was first read as a refusal during a ring change, which led to the rule above, but its outage had filled three disks. The rule stayed, because a full queue must not put a cursor at risk.
On paper, keeping the keys in the cursor to deliver them again. A full disk under load has too many, and an empty state corrects no backup.

**Tests.** Both expected failures pass, and the first now expects `CURSOREXPIRED`. `resumesAfterTheLossOfASoleCopyThatWasRepaired` covers the end of the record.
The simulator's consumer restarts after an expiry only if its cursor has such a record, that node's disk was lost afterwards, and another disk had refused writes. 2 of the first 300 seeds reached that.

**Cost.** A consumer that is paused from that page until the loss gets `CURSOREXPIRED`, although repair may have copied the write in between. A link then copies all keys again, and its standby keeps the write.
An older clone of the node also expires the cursor, as in seeds 900000117 and 900000483. No fix was attempted. `cloneOfTheNodeWithASoleCopyExpiresNoCursor` is expected to fail.

## An older clone

**Fix.** Only a process that counts for quorums proves the loss of a sole copy. Until then its answer counts as silence: the witness stays, and the resolved stamp does not clear its record.

**The test was wrong in part.** It demanded no expiry for 5 s, but the clone counts after 4 s. It is then the node, with a rolled-back disk, and reads lack the write, so the cursor must expire.
`cloneOfTheNodeWithASoleCopyExpiresNoCursorBeforeItCounts` failed before the fix, and also checks that the cursor continues with the original. `cloneOfTheNodeWithASoleCopyExpiresACursorOnceReadsLackTheWrite` checks the expiry, and that the clone counts at the first one. The independent tester (a model) had noticed that an expiry between 1.5 s and 4 s passed both.
Seed 900000117 passes. In seed 900000483 the expiry is right: the clone itself had the sole copy, beside full disks, and stopped for good.
The simulator's consumer overlooked that lost disk. It now accepts an expiry if a witness with a sole copy has the incarnation of a stopped clone, and another node's disk had refused writes.
The independent tester of the data-loss guards (a model) noted that a clone's witness inherits the original's sole copy. The clone now counts only if the stamp of that copy rose on a page with the clone's incarnation.

**Cost.** After a real loss, the cursor expires only once the node has caught up. Until then the consumer keeps the write, as it does while that node is down.
