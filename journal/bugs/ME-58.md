# ME-58: One hash tag with many small values prevents a restoration that fits

Status: fixed

**Found by** the independent membership tester (a model). PROMISE (M10, M11). A regression of ME-48; 0.4.0 restores, and the target ends at 62%.

**How it showed.** 4 nodes. 6,000 values of 100 KB are spread evenly, and one hash tag has 30,000 values of 10 bytes. The only target is 46% full. One node dies. `node.absence_timeout_ms=15000`. After 75 s, all 24 partitions keep two copies, because "the other nodes lack the disk space".

**Cause.** `SpaceCheck.estimateShare` divides a node's bytes by key counts, so that partition counts as 87% of the disk. Nothing corrects an estimate that is too high, and one refusal stops all partitions.

**Fix.** Invariant: a refusal rests on bytes. While the key counts suspend a restoration, the absent node's peers scan their metadata once, and weight each count by the partition's bytes per key (`PartitionSizeMeter`).
An estimate that is too low is harmless since [ME-48](ME-48.md)'s second fix.

| Rejected by reasoning | Why |
|---|---|
| The lower of the estimates by key count and by partition count | A large partition would fill its target to the abort, again after every timeout. |
| A sample of keys | A hash tag's keys are adjacent in the scan order, so a page is no fair sample. |
| Byte counts in the store | They would need a new checkpoint format. |

**Tests.** `AbsenceTest.restorationMeasuresAPartitionOfManySmallValues` and `skewed_key_counts_prevent_restoration.py`.

**Cost.** Such a restoration is suspended until the scan ends, which runs at the priority of a comparison. The sizes precede compression, so a partition that compresses far better than the others is still overestimated.
