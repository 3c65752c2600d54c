# CPU and latency of the write path

Unless a row says otherwise, figures come from an otherwise idle 32-core KVM guest (AMD EPYC, JDK 25, one virtio disk
for all nodes), with the two commits run alternately three times.

## First profile

3 nodes with 2 cores each on an 8-core VM, overwrites, 2,000 in flight: 98,140 writes/s at 38 µs. The event loop had
72% of the CPU time and was the limit. Varints took 8%, cache misses in the state cache 8%, and each write was merged
twice. With new keys (80 µs), RocksDB lookups of absent keys took 27%; storage-engine.md has the filter that removed them.

| Change | Effect | Runs |
|---|---|---|
| Varints as one 8-byte load or store, a fast path for a later sequence of the only writer, one list class | 38.2 to 32.9 µs on one VM. Measured together. `readVarLong` did not shrink in the profile, so its samples are probably cache misses on the received bytes. | 1 each |
| Parallel collector in place of G1 | 32.0 to 34.2 µs: no gain | 1 each |
| Compact object headers, and no accessibility checks in Netty | 46.9 to 43.7 µs on a slower VM, within its noise. Not adopted. | 1 each |
| Storage changes from `f4b77b4` to `a3d87ab` (prefetch, pipelined repair, expiry without a checkpoint) | Overwrites: 34.2-47.6 to 31.2-36.5 µs. New keys: 44.2-48.7 to 48.4-64.3 µs, so no gain and perhaps a loss. | 3 each |

## Garbage collector

Wrong guess: `MaxGCPauseMillis=10` gives short pauses. On 2 cores a young pause cost 5 to 11 ms at any size, so G1 shrank
the young generation to 30-80 MB and paused one to five times a second. The heap is now fixed, with a 256 MB young generation
and a tenuring threshold of 1: at the fleet's rate it pauses about every 5 s.

One run with a different collector on each of 6 VMs gave young pauses of 13-28 ms for G1, 5-12 ms for Parallel and 24-47 ms
for Serial, with the default tenuring threshold. The VMs differed in speed by up to 2x, so that run says nothing about CPU, and
nothing about ZGC. G1 stays because Parallel has no concurrent old collection. G1 against ZGC is still to be measured properly.

## Batching interval

12 nodes with 2 cores each, 40,000 overwrites/s and 4,000 reads/s, 15 s after 50 s of warm-up, at `c573d5e`:

| `network.batch_interval_us` | CPU µs per write | Write p50 ms | Write p99 ms | Read p99 ms |
|---|---|---|---|---|
| 2,000 (kept) | 96.5, 96.6, 93.9 | 7.9, 7.9, 7.8 | 13.5, 13.6, 12.8 | 12.6, 12.4, 12.2 |
| 0 | 176.1, 172.0, 165.8 | 3.3, 3.3, 3.1 | 7.4, 9.4, 6.8 | 7.4, 7.3, 7.3 |

On 3 nodes the interval had saved only 10-18%, and we nearly removed it. With more peers it saves 44%, and the p99 stays
under the 20 ms target.

## A cold cluster at full load

Six cold JVMs on 2-core VMs, offered 20,000 writes/s at once, accepted 72% over 35 s, and nothing in the worst second. The
fixed admission limit queued more than a deadline of work, so finished writes had already timed out. The limit now falls
while the median replica latency exceeds a fifth of the deadline. With that and the fixed heap, the first 10 s accepted 85% and
the next 20 s 100% (one run each). The compilers still take a third of the CPU after 25 s.

In a saturated closed loop, 22% of writes were `HINTED`. The hedge delay followed each peer's lowest latency, which stays
low under load, so most writes looked late. It now follows the median of the peers' means; 0 to 0.8% were `HINTED` afterwards,
on a quieter machine.
