# ST-48: A bad sector that must be kept stops the refill of readable keys

Status: fixed

**Found by** a developer (a model), during the fix of [ST-46](ST-46.md). It follows from [ST-33](ST-33.md).

**How it showed.** n0 held the last copies of 8,000 history keys, and one block of its keys returned `EIO`. It could read 7,334 of them. After 90 s, the two other replicas had only 7,146 of those.

**Cause.** A listing failed at the block, and its cursor could not pass it. The first failed range also ended the others, and one unreadable value failed its whole batch.

**Fix.** Invariant: a pull takes every key that its source can read, and a pull that has omitted a key fails at its end.

- A listing for a sync omits the unreadable blocks of runs, and its page carries the read error. All other scans still fail at such a page.
- The puller goes on to its other pages and ranges, and bisects a batch of values that fails with that error.

Only a bad sector has that error. A disk that fails other reads too still ends a pull at once. A mark inside the cursor would have served pullers of 0.4.0 too, but it would have changed every cursor.

**What follows from ST-33.** The copy that is being refilled does not count as caught up while the block is kept. That is right for last copies. By the code, the node also keeps it while a second replica is impaired and one of these holds:
all three replicas have a bad sector, the node has hints or a transfer's copy, a failing replica with a lower name is never repaired, or no intact replica has completed a sync since the node's start.
Those cases were not run. `docs/storage.md` has the operator's step that gives the block up.

**Tests.** `BadSectorRefillTest` and `RunFaultTest.listingForRepairOmitsOnlyTheKeysOfUnreadableBlocks` fail without the fix. `bad_sector_blocks_refill_of_readable_keys.py` passes, also with `--values` (1 run each).

**Cost.** The response to a listing has an optional suffix in peer protocol 7; until all members have that version, such a listing fails as before. Each retry of the pull lists the incomplete ranges again, and needs about two requests per unreadable value.
