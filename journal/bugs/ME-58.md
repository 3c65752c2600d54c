# ME-58: One hash tag with many small values prevents a restoration that fits

Status: open

**Found by** the independent membership tester (a model). PROMISE (M10, M11). A regression of ME-48; 0.4.0 restores, and the target ends at 62%.

**How it showed.** 4 nodes. 6,000 values of 100 KB are spread evenly, and one hash tag has 30,000 values of 10 bytes. The only target is 46% full. One node dies. `node.absence_timeout_ms=15000`. After 75 s, all 24 partitions keep two copies, because "the other nodes lack the disk space".

**Cause.** `SpaceCheck.estimateShare` divides a node's bytes by key counts, so that partition counts as 87% of the disk. Nothing corrects an estimate that is too high, and one refusal stops all partitions.

**Not fixed.** The lower of the two estimates would undo the first half of [ME-48](ME-48.md): a large partition would fill its target to the abort, again after every timeout. This bug needs one partition with most keys and much smaller values, and the status names the obstacle, so ME-48 stays. A fix needs the bytes of each partition from the store.

**Test.** `skewed_key_counts_prevent_restoration.py`.
