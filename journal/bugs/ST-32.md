# ST-32: A ring of 16,384 partitions fills the heap and the disk of empty nodes

Status: fixed before any release

**Found by** a run of 1,000 processes with the small footprint, ten on each machine.

**How it showed.** Garbage collection took 35 to 50% of the CPU time, and nodes exited 62 times with `OutOfMemoryError`. A node with 42,000 keys used 929 MB of disk.
After 25 s of load the disks were low, and 868 nodes refused repaired keys.

Quorum reads still lacked one acknowledged key after 98 s. It had been written in the same 10 s as the first logged refusals, so it was probably a hint that its owners refused.
The saved logs have neither that write's outcome nor its copies.

**Cause.** A node resets every partition that it does not own, which clears that partition's purge time. The store created a `PartitionSummary` to hold the 0.

| Effect of 16,384 summaries, calculated | Size |
|---|---|
| Heap, at 9 KB each | 147 MB, of 192 MiB |
| The estimate of a checkpoint, at 10 KiB each | 168 MB |
| The reserve file, which covers that estimate five times | 840 MB |
| The threshold of a low disk, for ten nodes on it | 1.8 GB higher |

The simulation of 1,000 nodes has another store, which keeps purge times in a map. Wrong guess: that the refusals were a separate problem of small disks.

**Fix.** An unchanged purge time creates no summary. Of 16 real nodes with that ring, one had 173 MB of live heap before the fix, and another had exited.
With the fix it had 64 MB, while it owned 3,072 partitions. A second run of 1,000 processes had no such exit, and read every acknowledged write back.

**Tests.** `DiskSpaceTest.clearingPurgeTimesAllocatesNothingForAbsentPartitions` failed without the fix, with a refused repair.

**Cost.** None.
