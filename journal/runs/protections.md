# What each protection is worth

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

`benchmarks/ablation` runs the triple fault on a new cluster per configuration, and prints one line per phase. It needs Linux,
16 CPUs, Python 3.9, `patch` and about 25 GB of disk. One run takes 3 minutes, and the default is 27 runs.

```sh
benchmarks/ablation --output-directory results/ablation
```

The figures are from commit `22fa0c8`: 6 nodes with 2 cores each, JDK 25, 45 s of warm-up, on a KVM guest with 32 AMD EPYC cores
and one virtio disk. **Unless marked "alone", a second cluster ran on the other 16 cores and the same disk.** The rates are 20,000
mixed writes/s and 60,000 overwrites/s, with a tenth as many reads. Latencies are in ms, one value per run, with the accepted
share if it is under 100%. Reads were checked against the history; there was no final read-back.

## All protections on

One run per rate, side by side, with `--configurations default --faults slow stalled intermittent paused --fault-seconds 60`.
Every write was accepted. The healthy p99 was 12.2 and 13.4 ms. The hypervisor withheld 46 s of CPU time in these 6 minutes.

| Writes/s | Sick host | p99 | p99.9 | Worst partition p99 | Sick host's keys p99, p99.9 | Cooled after |
|---|---|---|---|---|---|---|
| 20,000 | Slow | **18.6** | 31.2 | 25.3 | 20.5, 34.0 | 398 |
| | Stalled | 15.7 | 26.4 | 21.6 | 17.3, 27.9 | 296 |
| | Intermittent | **30.2** | **93.7** | 45.1 | 30.6, 93.7 | 297 |
| | Paused | 14.8 | 23.4 | 20.2 | 16.0, 24.8 | 298 |
| 60,000 | Slow | 33.0 | 52.0 | 44.5 | 36.4, 54.3 | 401 |
| | Stalled | 20.5 | 30.6 | 24.6 | 22.5, 31.1 | 295 |
| | Intermittent | 31.7 | 97.3 | 41.5 | 31.5, 97.8 | 295 |
| | Paused | 19.8 | 33.0 | 24.7 | 21.9, 34.8 | 294 |

Bold values miss the target at 20,000 writes/s: p99 ≤ 20 ms and ≤ 1.5 times the healthy p99, and p99.9 ≤ 50 ms. In two 20 s runs,
the intermittent disk gave a p99 of 16.8 and 17.2 ms, and the slow disk 23.2 and 21.9 ms.

A cluster's first fault starts with 3 to 5 s at a p99 of about 30 to 55 ms, whichever variant it is.

"Cooled after" is the time until the last of the five other nodes logs the cool-down. Over all runs with it enabled:

| Sick host | Faults | Cooled after | Exceptions to the 500 ms target |
|---|---|---|---|
| Slow | 18 | 344 to 434 in 16 | 828; and once not by all five nodes, while both clusters were slow |
| Stalled, paused | 9 | 256 to 298 | None |
| Intermittent | 18 | 244 to 357 in 16 | Twice, a node first logged it in the second stall. It may still have had the host cooled from the previous fault. |

### Unacknowledged repair bytes

The target is 8 MiB per sender. Four nodes shared 4 cores, with their data on tmpfs. One was killed, missed 25 s of new 1 KB keys
at 10,000 writes/s, and was started again beside 1,000 writes/s. It then had a disk fault for 30 s, under `weir repair start --full`.
The figures are its [`weir_repair_unacknowledged_peak_bytes`](../../docs/monitoring.md#metrics) in three runs each, in MiB.

| Fault | Peak at the end of the fault | Peak 6 s after `weir fault clear` | Values received during the fault |
|---|---|---|---|
| `weir fault disk-delay 50`, from the start | 0.96, 0.62, 0.86 | 2.90, 3.41, 3.28 | 23, 21, 28 |
| `weir fault disk-stall`, 20 MiB into the catch-up | 2.57, 2.26, 1.23 | 3.15, 3.15, 2.63 | 0, 0.3, 0.8 |

By the senders' own counters, none sent more than 0.6 MiB of values during a stall.

## Each protection off

Write p99 at 60,000 writes/s, with 20 s per fault and one run per cell. Rows with the same letter ran at the same time in the
first three columns. "Miss" means that over 1% of the writes failed.

| Turned off | Beside 60,000 writes/s: slow | Stalled | Intermittent | Beside 20,000 writes/s: slow | Intermittent |
|---|---|---|---|---|---|
| Nothing (a) | 42.5 | 23.6 | **61.7** (99.98%) | **459** (99.41%) | 23.2 |
| Cool-down (a) | 31.2 | 24.2 | **210** (99.91%) | 29.8 | 21.2 |
| Scheduler (b) | 49.4 | 37.9 | 36.4 | | |
| Per-peer windows (b) | 48.6 | 31.0 | 26.0 | 34.8 | 25.6 |
| Separate connections (c) | 48.4 | 20.5 | 27.1 | 32.5 | 20.2 |
| Adaptive rate, for a fixed 32 MiB/s (c) | 45.8 | 21.2 | 26.2 | | |
| Cool-down and windows (d) | **miss** (93.1%) | **52.5** | **miss** (98.3%) | 33.0 | 23.2 |
| All four protections (d) | **miss** (95.1%) | **58.4** (99.98%) | **miss** (98.9%) | 46.6 | 26.6 |

Bold values break promise 4. Alone, with nothing turned off, two runs gave 32.6 and 18.6 ms for the slow disk, and 19.2 and
27.4 ms for the intermittent one.

- **The test can fail.** Without both the cool-down and the windows, all six faults beside the heavier neighbour broke the promise.
  Beside the lighter one, the promise held even with all four protections off.
- **Every failure hit both clusters in the same phase**, including the two with nothing turned off. The shared disk is the likely
  cause, so these runs do not separate a missing protection from its neighbour's effect.
- **The cool-down, the windows and the separate connections each show no gain alone.** A quorum does not wait for one sick
  replica, and loopback has no bandwidth limit. Two sick hosts and a slow network were not tested.
- **Only the scheduler shows a gain alone**, in the next table.

## Repair rate

Two runs at 20,000 writes/s, with 20 s per fault, each beside a cluster at 60,000 writes/s.

| `scheduler.mode` | Slow disk: p99 | Trees rebuilt | Thousand keys repaired | Intermittent disk: p99 | Trees rebuilt |
|---|---|---|---|---|---|
| `adaptive` | 23.2, 21.9 | 2,759, 2,841 | 57, 52 | 16.8, 17.2 | 2,437, 2,489 |
| `fixed` | 23.2, 255 | 5,228, 4,280 | 113, 96 | 17.4, 20.1 | 3,066, 2,624 |
| `unthrottled` | 31.0, 27.8 | 5,518, 6,238 | 164, 161 | 23.9, 21.2 | 5,024, 6,177 |

The scheduler lowers the p99 by about a quarter and halves the rate of rebuilds. The fixed rate has about the same p99 as the
adaptive one, apart from the 255 ms that coincided with the 459 ms above. The data fits in memory, so rebuilds are cheap here.

## Garbage collector

Three runs on a healthy cluster with a 640 MiB heap, with `--configurations default zgc --faults --rate 20000 --warmup-seconds 60
--healthy-seconds 15 --saturate`. During a saturated phase, the other cluster was idle. The load generator had 2 cores.

| Overwrites/s | Collector | p99 | p99.9 | Server µs per write | Peak RSS MiB |
|---|---|---|---|---|---|
| 20,000 | G1, the default | 10.3 to 11.1 | 11.9 to 13.4 | 64.6 to 69.9 | 1,110 |
| 20,000 | Generational ZGC | 10.7 to 11.6 | 13.2 to 17.9 | 71.0 to 77.4 | 1,104 |
| Saturated: 221,000 to 277,000 | G1 | 47 to 51 | 84 to 95 | 21.4 to 24.8 | 1,171 |
| Saturated: 215,000 to 235,000 | Generational ZGC | 54 to 61 | 84 to 128 | 25.7 to 28.1 | 1,170 |
