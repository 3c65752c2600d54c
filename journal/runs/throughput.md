# Throughput runs

"Main" is fa219b6 on the VMs and d52e608 (the same plus the version number) on the 32-core machine. It is not the final code:
the later repair, deadline and clock commits are missing. Release is 30fd6d2, baseline c573d5e. JDK 25, AMD EPYC guests. Release and main had
their AOT caches; the baseline has none. Each version ran its own client and generator. Every run is listed, in order. Peak runs use
`--skip-read-back`, so they do not verify the stored values.

## Three 2-core nodes on one 8-core VM (noisy: up to 14% steal)

Baseline, release and main alternate. Three runs on each of two VMs, separated by a semicolon. All writes were accepted.

    weir cluster start --dir D --nodes 3 --cpus-per-node 2 --partitions 64
    taskset -c 6,7 weir bench --workload W --concurrency 1536 --vehicles 500000 --read-rate 0 --duplicate-share 0 --reorder-share 0 \
      --shared-share 0 --skip-read-back --phase warmup:35,healthy:10      # history: warmup:25

| Workload | Version | Thousand writes/s | p99 ms | Server µs/write | Client cores |
|---|---|---|---|---|---|
| latest | baseline | 78, 80, 83; 101, 83, 88 | 38, 38, 36; 29, 40, 34 | 46.0, 42.2, 39.8; 30.4, 38.1, 35.6 | 0.5-0.6 |
| latest | release | 78, 71, 82; 93, 91, 93 | 39, 38, 33; 29, 34, 32 | 39.4, 41.0, 37.6; 31.1, 33.0, 33.1 | 0.6 |
| latest | main | 111, 112, 105; 108, 116, 123 | 28, 32, 36; 28, 28, 25 | 38.4, 38.1, 41.1; 39.9, 35.7, 33.1 | 1.0-1.1 |
| history | baseline | 77, 66, 80; 70, 92, 81 | 45, 45, 40; 51, 38, 41 | 55.0, 56.4, 52.0; 55.4, 43.6, 45.6 | 0.5-0.6 |
| history | release | 83, 68, 94; 70, 96, 69 | 39, 41, 33; 47, 32, 43 | 43.0, 56.6, 36.9; 46.8, 36.6, 51.1 | 0.5-0.6 |
| history | main | 113, 116, 126; 104, 109, 124 | 28, 31, 25; 33, 30, 26 | 39.9, 39.3, 36.1; 45.2, 42.8, 36.4 | 1.0-1.2 |

By medians main serves 29% (latest) and 50% (history) more than the release; the ranges do not overlap. CPU per write: latest 38 against 35,
history 40 against 45; the ranges overlap. Targets of 20 and 35 µs: MISSED. The client takes about 9.7 µs per write against 7, and sends about
3.5 KB per write, three copies in place of one. The gain is fuller event loops (80-93% against 56-94%), probably from direct writes; the CPU
changes alone are within the noise. journal/saturation.md has the profile (flat, mostly memory latency) and the roofline.

## Ten times overload (three 1-core nodes, generator on 5 cores)

Peak: `--concurrency 4096 --phase warmup:30,healthy:10`, latest. Then `--threads 3 --client-threads 2
--phase warmup:10:20000,overload:15:<10 x peak>,after:8:20000`. The closed loop understates the peak, and the VM's speed varied twofold.

| Version | Peak, thousand/s | Accepted, thousand/s | Share | Slowest reply s | Accepted in the 8 s after |
|---|---|---|---|---|---|
| baseline | 43, 47, 32 | 58, 90, 58 | 135, 189, 183% | 2.6, 2.7, 2.5 | 85, 87, 93% |
| release | 44, 50, 41 | 83, 73, 80 | 190, 144, 193% | 1.2, 1.1, 1.1 | 99.7, 99.4, 99.8% |
| main | 76, 43, 84 | 98, 60, 102 | 129, 141, 121% | 1.3, 1.5, 1.4 | 99.3, 99.0, 99.3% |

90% goodput: MET against each run's own peak; main's slow run has 71% of its best peak. Its refusals were all OVERLOADED but for 24 UNAVAILABLE.
Main recovers slightly more slowly than the release.

## Flood of KV.MGET on cold keys (method: journal/read-floods.md)

| Nodes | Version | Writes accepted | Write p50 ms | Write p99 ms | Thousand keys read | Thousand keys failed |
|---|---|---|---|---|---|---|
| 6 on 6 cores | release | 100, 99.997, 99.68% | 151, 153, 124 | 524, 537, 514 | 570, 567, 663 | 200, 120, 37 |
| 6 on 6 cores | main | 100, 100, 100% | 18, 18, 17 | 169, 199, 163 | 597, 612, 573 | 0, 0, 0 |
| 3 of 2 cores | release | 100, 100, 100% | 19, 17, 19 | 98, 84, 108 | 424, 297, 452 | 0, 27, 0 |
| 3 of 2 cores | main | 100, 100, 100% | 4.7, 4.7, 4.5 | 18, 18, 24 | 413, 420, 456 | 0, 0, 0 |

## One 32-core machine, 6 nodes of 2 cores, one virtual disk

Nothing else ran in the guest, but its host was busy. "Steal" is the CPU time that the host withheld during that row's demo and the trials that followed it.

### Triple fault: `weir demo --warmup-seconds 25 --baseline-seconds 15 --fault-seconds 60`, 20,000 mixed writes/s

| Run | Steal s | Healthy p50, p99 ms | Fault p50, p99, p99.9 ms | Fault read p99 | Healed p99 | µs/write: healthy, fault | Trees rebuilt | Promises |
|---|---|---|---|---|---|---|---|---|
| release | 494 | 8.6, 28.7 | 12.4, 27.3, 49.9 | 37.1 | 33.0 | 143, 214 | 8,254 | 6 pass |
| main | 255 | 3.1, 11.1 | 5.0, 16.4, 28.3 | 11.8 | 25.7 | 145, 192 | 2,154 | 6 pass |
| release | 3 | 7.3, 11.8 | 8.3, 14.6, 22.7 | 20.1 | 21.0 | 115, 185 | 13,371 | 6 pass |
| main | 422 | 2.9, 6.1 | 10.6, **91.1**, 184 | 115 | 305 | 136, 228 | 1,234 | 5 pass; 4 is HOST_LIMITED (19% of the CPU time taken) |
| release | 569 | No result: stopped by a 260 s timeout | | | | | | |
| main | 62 | 2.9, 6.2 | 3.2, 7.5, 13.3 | 6.2 | 20.5 | 139, 169 | 2,218 | 6 pass |

All writes of the healthy, fault and healed phases were accepted.
- Fault p99 of 8 ms: met in 1 of 3 runs, the quietest (7.5 against the release's 14.6 in its quietest).
- CPU at the fleet's rate no higher: MISSED, 136-145 µs against 115 (quiet) and 143 (noisy), about 20% more. On the VM below, most of the gap
  is the optimizing compiler, still at 15% of a core after 40 s against 2-3%; a steady state was not measured.
- Main's full repair rebuilt 4 to 11 times fewer trees in the fault, so the fault loads it less; it repaired as many keys (78,000-83,000 against 76,000-77,000).

### Cassandra 5.0.9: `benchmarks/compare --measure latest history`, same machine, between those demos

One 15 s trial per row. Fewer concurrency levels than the default; the release was not run.

| Workload | System | In flight | Writes/s | p99 ms | Server µs/write | Client cores |
|---|---|---|---|---|---|---|
| latest | Weir | 1,536 | 102,616 | 39.4 | 35 | 1.1 |
| latest | Weir | 2,048 | **210,018** | 45.3 | 32 | 2.3 |
| latest | Weir | 3,072 | 187,187 | 52.2 | 30 | 1.8 |
| latest | Cassandra | 128 | 19,537 | 12.9 | 542 | 1.2 |
| latest | Cassandra | 256 | 23,572 | 26.4 | 449 | 1.0 |
| latest | Cassandra | 384 | **26,338** | 47.6 | 403 | 1.0 |
| latest | Cassandra | 512 | 16,321 | 117.2 | 680 | 0.8 |
| history | Weir | 1,536 | **123,070** | 46.1 | 55 | 1.7 |
| history | Weir | 2,048 | 123,482 | 79.4 | 48 | 1.5 |
| history | Weir | 3,072 | 217,260 | 61.7 | 42 | 2.4 |
| history | Cassandra | 128 | 12,258 | 33.8 | 854 | 0.9 |
| history | Cassandra | 256 | 22,445 | 25.7 | 475 | 1.1 |
| history | Cassandra | 384 | **26,038** | 35.3 | 406 | 1.0 |
| history | Cassandra | 512 | 23,840 | 72.7 | 440 | 1.0 |

With p99 <= 50 ms: **8.0x latest, 4.7x history**; at any p99 8.0x and 8.3x. 12x: MISSED. The history ratio is below the release's documented 6.8 and 8.9x.
Cassandra had the quiet period (3 s of steal; Weir 62-422 s) and ran 17% or more faster than in the release's comparison. Weir's rate alternates for
10-20 s at a time between about 100,000/s and 200,000-300,000/s. On another such machine those periods matched a disk rate of 500 and 1,200 MB/s;
12x would need about 1,200 MB/s throughout.

## The fleet's rate on one 8-core VM (three 2-core nodes, 10,000 mixed writes/s, 1,000 reads/s, 30 s after 35 s)

| Version | p50 ms | p99 ms | Server µs/write |
|---|---|---|---|
| baseline | 7.7, 8.2, 7.8 | 11.9, 15.3, 12.4 | 120, 147, 125 |
| release | 8.5, 8.2, 8.6 | 20.4, 14.4, 15.6 | 130, 128, 135 |
| main | 3.2, 2.8, 2.9 | 10.6, 5.8, 6.3 | 148, 141, 146 |

## The triple fault against the baseline (6 nodes sharing one 8-core VM)

`weir demo --rate 20000 --warmup-seconds 30 --baseline-seconds 15 --fault-seconds 60`: one pair on each of three VMs, baseline first.
This is the 16-core rate on 8 cores. The baseline's first run failed to start its seventh node (port in use).

| Version | Healthy p99 ms | Fault p99 ms | Healed p99 ms | Healthy µs/write | Promises |
|---|---|---|---|---|---|
| baseline | none, 22.9, 17.8 | none, 35.1, 33.5 | none, 80.9, 77.3 | none, 175, 173 | 5 failed twice (2.2 and 2.1 s); converged within 38 and 34 s |
| main | 8.5, 8.9, 11.7 | 20.0, 15.4, 31.4 | 38.9, 35.3, 72.2 | 159, 171, 182 | **3 FAILED in 2 of 3**: 254,995 and 321,673 copies behind after 60 s |

The copies that the verdict listed were history keys on n2, the formerly slow node. Not diagnosed, and not repeated on later code. An earlier build passed its one run in 27 s.
