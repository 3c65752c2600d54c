# Workloads beside the main job

## Problem

Only fleet writes had been tuned. [Workloads](runs/workloads.md) times the other uses, to find the worst gap.

## Findings

| Suspect | Result |
|---|---|
| `KV.MGET` p99 of 49 ms, against a target of 20 | Did not recur. The unchanged code had 17.0 ms at 3,333 keys/s per node, on a quiet VM. The read path was not tuned. The margin is small, because a batch waits for its slowest key and each hop for the 2 ms loop interval. |
| One popular key: 19,207 reads/s, p50 80 ms | The worst gap; see below. |
| 8 to 10 ms of CPU for a 1 MiB write | Not changed. In a profile, socket reads and writes took 37%, and no copy or checksum more than 7%. Per byte it is a fifth of the cost of a 1 KB write. |
| HTTP, about 100 µs a write | A quarter is sending the reply, one socket write for each request. Two regular expressions that were compiled for each request are now constants; the effect is within the noise. |
| 9,990 connections | The CPU per write is that of 50 connections, and the latency is the queue's length. |

## Repeated reads of an older value

The value cache holds the pages that were written last, and direct I/O bypasses the kernel's cache. After 256 MiB of newer
writes, which is 25 s at the fleet's rate, every read of a value cost two disk reads. A parked vehicle that dispatchers
watch is such a value.

| Option | Status |
|---|---|
| Buffered reads | Reasoned only. Mixing them with direct writes to recycled files needs care, and a hit still costs two thread hand-offs. |
| Load the value's page into the value cache | Reasoned only. A page is 256 KiB, so 1,000 popular keys would evict everything. |
| **An LRU of frames on the heap, entered on the second read** | Chosen. One key: 19,207 to 104,239 reads/s, and 115 to 14 µs. Uniform reads of 100,000 keys: 17,075 to 22,030. One run each. |

## Not done

- Uncached reads use 4 threads for each node, with one read each. More depth would need io_uring or more threads.
- `Placement.isReplica`, which compares node names, took 7% of the coordinator's CPU in a profile of reads.
