# The cost of a full repair

## Problem

In the triple fault, full repair rebuilt 3 to 11 times fewer trees than in the release, and twice it did not finish in 5 minutes under load.
I expected the rebuild to be the cause. It was one of three.

| Cause | Change |
|---|---|
| The event loop hashed every key, so a step had 1,024 keys and cost 64 bytes each. | A low-priority thread hashes the stored keys. A step has 4,096 of them, or 1,024 changed keys, at the same cost. |
| Each differing leaf was one request, charged as a page of 256 keys. A small partition has 4 keys per leaf. | Nearby leaves share a request, and the first page is charged by its expected keys. |
| A leaf holds a hash tag's whole history, and a write in flight makes it differ. Each round listed the busiest vehicles' keys from both replicas. | If the digests below the watermark are equal, the rebuilt trees are compared by write time. |

A decoder without allocations was not built, because it would repeat the state's encoding.

## Runs

Twelve 2-core VMs, 40,000 skewed mixed writes/s, one run each. Pairs of p99 values are the two generators'.

| Run | Trees per node | Write p99 ms, before; during |
|---|---|---|
| Triple fault for 60 s on a new cluster, release | 896 to 1,582, and 250 on the slow node | 24, 21; 34, 34 |
| The same, with the first two changes | 256 to 769 | 11, 12; 32, 29 |
| 13 million keys per node and no fault, first two changes, 60 s | 17 to 62 | 14, 12; 16, 12 |

The first two rows include a repair during the warm-up. In the second, 8 of the 12 nodes had only one or two partitions pending at the end, which pointed to the
third cause. That cause is reasoned from the key distribution. **The triple fault was not run again with the third change.**

## What remains

- Replicas collect expired keys at different moments. Their digests below the watermark then differ, and a full repair lists the differing leaves as before.
- Routine work still gets about a sixth of the background limit at the fleet's rate. `SchedulerTest` therefore expects 2 to 10 MiB/s of it at a slowdown under 1.1,
  where the release expected over 50 MiB/s at a slowdown under 1.5. With a quarter of the cost per key, that is still a lower rate of keys.
