# VE-98: Replicas keep different values that a client sent with one hash

Status: fixed

**Found by** [an independent test](../testers-compression-and-hosts.md) with a client of its own. [The design](../compress-once.md) had foreseen it.

**How it showed.** Each of three replicas got another compressed value, with the same key, writer, sequence, stamp and hash. Quorum reads returned any of the three, also after a full repair and a restart.
`repair verify` reported agreement. An erased node copied one of the values. No node stopped, and no other key changed, also when the lengths differed.
As a control, one value with a wrong hash was the same on all replicas. A later write with the same hash replaced an earlier value on all of them.

**Cause.** A dot's digest comes from the client's hash, and repair compares dots. A node verified only the first value of each dictionary.

**Fix.** A node verifies each value on arrival, despite the cost. The same change ends a second wrong answer: a block that did not decompress was acknowledged, and read as zeros.

| Option | Objection |
|---|---|
| Verify each value on arrival | It needs the decompression whose removal made the event loop 12 to 15% cheaper. A hostile client could still use a collision of XXH3. |
| Verify on decompression, and read a mismatch as zeros | A replica with the true value, or with another length, still differs. A client with a wrong hash function would lose its values. |
| Verify on decompression, and treat a mismatch as corruption | Any client could raise `DISK_ERROR` and start catch-ups. |

**Test.** `ForgedValueTest.nodeRefusesTheValueAndStoresNothing`. Before the fix, that class showed each of the three forged values being stored.
