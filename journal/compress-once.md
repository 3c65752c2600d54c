# Keeping a client's compressed value

This entry continues [value-compression.md](value-compression.md). **Without a check on arrival, the event loop was 12 to 15% cheaper at the fleet's rate, and a whole node 7 to 11%. That gave wrong answers, so [the check is back](#the-check-on-arrival), and the CPU gain is gone.** History is still compressed twice, because runs keep their blocks.

## Problem

A node decompressed each value on arrival, logged and cached the plain 1 KB, and compressed it again in the flush. Decompression was 12% of a node's samples at the fleet's rate, and a quarter of a saturated loop.
Half of those values are latest states, which are overwritten without ever being read.

## Design

The log and the value cache hold the client's bytes. Every read of the store returns plain values, so peers, backups, the feed and clients never see a dictionary.

| Question | Decision | Rejected |
|---|---|---|
| Who computes the digest? | The client sends the value's XXH3 hash. A retry through a coordinator has the plain value, and must get the same dot. | A hash of the compressed bytes would make that retry another write. |
| What do those 8 bytes cost? | The client no longer sends Zstandard's headers and dictionary id, which took 9. With the checksum, a copy is 1 byte longer. | |
| Bytes that change in transit, or a wrong dictionary | A 16-bit checksum covers the bytes, the length and the dictionary. The node refuses the frame. | |
| A faulty compressor | The node decompresses the first value of each dictionary, and checks its hash. | |
| Later bytes that have a valid checksum and do not decompress | They stand for a value of zeros, on every node. | Treating them as corrupt would let a client start catch-ups and raise `DISK_ERROR`. |
| Where is the dictionary? | In each log segment, before the first value that needs it. It is durable when the value is, and leaves the disk with the segment. | A store of dictionaries needs reference counts, its own sync, and a rule for erasure. |
| A client that writes little, or changes its dictionary often | A segment stores a dictionary only after its values have taken as many bytes uncompressed, and at most 256 dictionaries. | |
| Where is the frame's size? | Only in its header. The index is unchanged, and all accounts of space use the plain size, which is what a copy takes. | A second length in each version would touch the codec and every move of a value. |
| Who frees Zstandard's tables? | The process keeps the newest 1,024, with reference counts, and builds others again. | With a finalizer, tiny dictionaries could fill native memory between collections. |

A client that forges the hash can give replicas different bytes for its own write, which repair does not notice. It could do that before, with a collision of XXH3.

**A bug that the first version had.** The cleaner cannot free a segment whose decompressed values exceed it. A node that was full of compressed values therefore did not resume until about two thirds were deleted.
The floors of new values now include that excess, so a full node holds as many values as it did before (`DiskSpaceTest`).

## Gain by itself

Two clusters of three nodes ran at once on the same 12 cores, with mixed, skewed JSON, on JDK 25 without the ahead-of-time cache. **The guest lost over a third of its CPU time to steal, and its disk was shared.**
So loops made only 50 to 200 passes a second, the nodes were still compiling, and only ratios mean anything. Each row is one pair of runs, without a read-back. Figures are from `schedstat`, without the compilers.

| µs per copy, before; after | Event loop | Checkpoints | Whole node | Writes/s |
|---|---|---|---|---|
| 10,000 writes/s and 1,000 reads/s, on disk | 28.7; 24.5 | 5.0; 7.0 | 44.7; 39.7 | |
| The same on tmpfs | 25.7; 22.5 | 4.7; 6.2 | 36.2; 33.5 | |
| 2,000 writes in flight, no reads, tmpfs | 15.8; 11.5 | 5.3; 5.6 | 30.0; 23.7 | 17,500; 24,000 |

In the first row, the control was also repairing more of what it had missed in its first seconds, which is about 2 µs of the whole node's gain. The read threads took a fifth to a half less time, because the cache holds more values.
Runs had 75 and 79 MB in that pair, and 87 and 76 in the next, depending on the time of the last flush. Their format is unchanged. Client bytes were 8.7 MB/s in both.

Two further runs read all their keys back: 266,613 after continuous full repair, and 213,245 after all three nodes were killed.

## The check on arrival

The design above trusted the client. An independent test then stored different values under one hash ([VE-98](bugs/VE-98.md)), and a review objected to an acknowledged value that reads as zeros.
Both need a faulty or hostile client, and affect only keys that it may write. But a malformed frame must get an error, so a node now decompresses and hashes every value before it accepts the frame.

That build has not been measured. By the figures above, the loop is back at its earlier cost, and the flush's second decompression adds 1.5 to 2 µs per copy. The smaller log and the larger cache remain.
The 16-bit checksum is now redundant. One untried design would keep the gain: only some replicas verify a value, and an acknowledgement needs one of them.

## What remains

The flush now decompresses each history value, which is 3.4% of a node, and compresses it in blocks, which is 3.7%.

| Design | Why it was not built |
|---|---|
| Flushed runs keep the small form, and only the value merge compresses blocks | It would save those 7%. But a report then takes about 330 bytes until that merge, and runs of busy tags are never merged. Repair ships blocks unchanged, so it would have to ship dictionaries or compress recent history when a node is busiest. |
| Value segments keep the small form | Values with a TTL that no flush takes are still decompressed on the loop, as before. This needs the true size in the accounts of space. |
