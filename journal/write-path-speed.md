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

## Second profile: cache misses and needless work

On this guest a load that misses the 1 MiB L2 cache takes about 190 ns (pointer chase over 4 MiB or more), and copying 1 KB
to cold memory takes 120 ns. A saturated node turns its L2 over every hundred writes, so each per-partition object is a miss.
That, not instruction count, explains the flat profile. There are no hardware counters in the guest.

Method for this section: two 3-node clusters at once on one busy machine, 2,048 writes in flight each, 35 to 45 s of warm-up.
Two equal builds differed by 8%, so only larger differences count. Figures are server µs per write, before and after.

| Change | Result | Kept |
|---|---|---|
| Do not pull a time bucket while overwrites in flight explain its difference (`BucketTracker`) | 40.0 to 29.7, and 184,000 to 225,000 writes/s (6 nodes, one run each). A few hedged or superseded writes spoiled a bucket's sum of additions, and overwrites kept its hash moving, so a healthy cluster listed whole buckets all the time. | Yes |
| Loops by index in place of iterators (15% of the allocation), a constant hash for the empty context, small frames decoded from one heap buffer | 32.5 to 34.5, 29.4 to 28.7, 33.8 to 38.6, 42.0 to 40.4: no measurable gain | Yes, as the base of the buffer change below |
| Garbage collection skips frames known to be dead (now `LiveFrames`), and tree terms and repair lookups are prefetched in batches of 16 | 39.8 to 33.7 and 39.7 to 32.9, with 500,000 keys per node. Measured together. In the profile the cleaner fell from 17% to 1%, and the tree from 5.1% to 3.5% with its prefetch. | Yes |
| One heap `ByteBuf` class in all codecs | 32.8 to 31.4. Alone in a loop, a key state decodes in 136 ns with one class and 434 ns with four. | Yes |
| Prefetch of the key filter's word for uncached keys | New keys: 44.7 to 44.1 and 55.2 to 46.2; the second pair is mostly noise | Yes |
| `io.netty.buffer.checkAccessible=false`, compact object headers, the parallel collector, a longer allocation prefetch | Each within the noise | No. The first also removes a safety check. |
| A 16 MB young generation, meant to stay in cache | 33.5 to 43.7 | No |
| 4 partitions in place of 128, as a bound on per-partition misses | 36.0 to 31.6 | An experiment only |

Wrong guess: that indirect calls are slow under this hypervisor. They take 2 ns. Wrong guess: that the profiler's innermost
frames can be trusted. It put 4% in a list iterator, and removing the iterator changed nothing.

Not tried: moving the store to a second thread, which would raise the peak of a 2-core node but not lower the CPU per write;
and passing values to the log without a heap copy, worth about 0.7 µs by the figures above.

## JIT compilation

A restarted 2-core node spent 20 s of CPU in the optimizing compiler during its first 30 s, which slows its catch-up.

| Options | Compiler CPU after a restart | Warm and saturated, µs per write (default first) | Kept |
|---|---|---|---|
| `InlineSmallCode=1000` | 13.7 s | 29.9 to 29.8 and 29.6 to 29.3 | Yes |
| The same with `FreqInlineSize=100` | 8.5 s; convergence 24 s in place of 29 | 29.9 to 33.4 and 33.9 to 36.6 | No: it costs a tenth of the peak for good |
| Compiler threads at nice 19 | Cold p99 31.6 ms against 30.3 | Not run | No |
| No uncommon traps, so that a fault deoptimizes nothing | Not run | 27.6 to 34.6 | No |

### Latency when a fault begins and ends

Measured at `03accfc` on JDK 25, with `InlineSmallCode=1000` in every row. Each figure is one run, and options alternate on the same 8-core VMs.

- **Partition:** six unpinned nodes take 2,000 writes/s and are split in half for 15 s. The second figure covers the 10 s after healing.
- **Catch-up:** four 2-core nodes take 13,332 new keys/s, and one is down for 25 s. The figure covers the 25 s after its start.
- **Saturated:** three 2-core nodes, 12 s after 42 s of warm-up. CPU steal time varied between these runs.

| Added option | Partition p99 ms, during/after | Compiler CPU per node during it | Catch-up p99 ms | Saturated µs per write |
|---|---|---|---|---|
| None | 56/32, 75/47, 39/51, 28/28, 29/33, 41/42 | 3.8 to 5.3 s | 32, 30, 36 | 32.1, 34.3, 36.7, 30.4, 33.4 |
| `FreqInlineSize=100` | 21/30, 23/40, 23/20, 29/30 | 1.9 to 2.1 s | 23, 32 | 37.0, 42.4, 43.0 |
| Compiler threads at nice 19 | 18/27, 35/21, 31/43, 31/58 | 3.2 to 4.6 s | 31 | 42.4, 34.5 |
| Both | 16/17, 30/33, and 51/39 with high steal time | 1.9 to 2.2 s | | |
| `FreqInlineSize=100`, `CICompilerCount=2` | 45/23 | 2.4 s | | |
| `FreqInlineSize=150` | | | | 33.5, 38.6 |
| `MaxInlineLevel=5` | | | | 40.0 |
| `FreqInlineSize=100`, C2 thresholds times 10 | | | | 51.4 |

Of the options with several runs, only `FreqInlineSize=100` stayed under 50 ms in every phase; its worst second was 66 ms. It lowered
saturated throughput by 7, 18 and 20% against the adjacent runs. At the catch-up test's fixed rate it cost no CPU: 127 and 134 µs per write, against 132 to 142.

With a convergence check of 20,000 reads/s after healing, only C1 alone met the limit (one run each):

| Added option | Machine | Partition p99 ms, during/after | Compiler CPU per node, during/after |
|---|---|---|---|
| None | a | 38/120 | 4.1/3.6 s |
| `CICompilerCount=2` | a | 21/78 | 4.1/3.7 s |
| `FreqInlineSize=100` | a | 17/80 | 2.0/2.4 s |
| No C2 for the background packages (`MaxNodeLimit=100`) | a | 30/104 | 3.7/3.2 s |
| `dontinline` at 11 class or method patterns of the write path | b | 51/139 | 3.7/3.8 s |
| `FreqInlineSize=150` | b | 40/211 | 3.4/3.5 s |
| C1 alone | b | 19/40 | 0.2/0.2 s |

Wrong guess: the newly hot repair code dominates. Excluding it from C2 saved only a tenth of the compiler's CPU time, so most is probably
the deoptimized write path. No compilation log was read, and the triple fault was not run.

The default stays without `FreqInlineSize=100`. These rigs gave a node 1.3 cores. With 18 cores for six nodes, the partition scenario
passed on the default, and at the fleet's rate the triple fault has a p99 far below 50 ms. It is a close decision: a fleet that runs at a
tenth of its peak would lose little by the option. Compare both in the triple fault on 2-core machines before changing it.

## Garbage collector

Wrong guess: `MaxGCPauseMillis=10` gives short pauses. On 2 cores a young pause cost 5 to 11 ms at any size, so G1 shrank
the young generation to 30-80 MB and paused one to five times a second. The heap is now fixed, with a 256 MB young generation
and a tenuring threshold of 1: at the fleet's rate it pauses about every 5 s.

One run with a different collector on each of 6 VMs gave young pauses of 13-28 ms for G1, 5-12 ms for Parallel and 24-47 ms
for Serial, with the default tenuring threshold. The VMs differed in speed by up to 2x, so that run says nothing about CPU, and
nothing about ZGC. G1 stays because Parallel has no concurrent old collection. [garbage-collector.md](garbage-collector.md) compares G1 with ZGC.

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
