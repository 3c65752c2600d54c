# ST-8: A key that merges beyond the limits cannot be copied or read

Status: fixed

**Found by.** The independent testers of storage, versions and guards (models).

**How it showed.** A key of 180 MiB ended its repair sources and, on a read, its replicas. No read returned a context for a delete.

**Cause.** Every path needed all values of a key in one allocation and one frame.

**Fix.** Repair, handoff, backup and restore move a key above 2 MiB in parts (`KeyTransfer`). A read above 80 MiB gets `TOOLARGE`, with a context that covers the oldest values. [value-budget.md](../value-budget.md) has the designs that were rejected.

**Tests.** `LargeKeyTest` covers handoff, refill, an interrupted transfer, backup and the error; those cases fail with parts and live reads disabled. `KeyTransferTest` checks on 40,000 random pairs of states that the parts leave nothing missing. It showed twice that the receiver's record of what it had differed from its store under floors, which is fixed.
`oversized_key_is_never_repaired.py` and `refused_siblings_cause_crash_loop.py --direct` pass. In a rolling upgrade from 0.2.0, a key of 40 MiB was refilled, read and backed up at each stage, and a backup by 0.2.0 was restored.

**Cost.** Three requests in peer protocol 5, and one HTTP route. `weir backup` of 0.2.0 fails with a clear error on a key above 2 MiB. Between two parts, a replica can show a value beside one that its context replaced. A node of 0.2.0 cannot fetch a key above 115 MiB from an upgraded one. The values of a key above 128 MiB can be deleted, but only a backup returns all of them.
