# ST-48: A bad sector that must be kept stops the refill of readable keys

Status: open

**Found by** a developer (a model), during the fix of [ST-46](ST-46.md). It follows from [ST-33](ST-33.md).

**How it showed.** n0 held the last copies of 8,000 history keys, and one block of its keys returned `EIO`. It could read 7,334 of them. After 90 s, the two other replicas had only 7,146 of those.

**Cause.** From the code: a listing fails at the block, and its cursor cannot pass it. The refill waits until the block is readable or given up.

A node keeps the block while it has neither the proof of ST-33 nor that of ST-46. That is right for last copies. By the code, it also happens while a second replica is impaired and one of these holds:
all three replicas have a bad sector, the node has hints or a transfer's copy, a failing replica with a lower name is never repaired, or no intact replica has completed a sync since the node's start.
Those cases were not run.

**Attempts.** None, for lack of time. A listing should skip the key range of an unreadable block and report it, so that the puller takes all other keys and does not count the sync as complete. That changes the sync protocol.
Until then, `docs/storage.md` has the operator's step that gives the block up.

**Test.** `bad_sector_blocks_refill_of_readable_keys.py` is the expected failure (1 run).
