# What the fixes of 0.3.0 cost

[Each bug's file](bugs/README.md) has its own cost in availability, format and protocol. This page has the timing of all of them together.

## The demo

`bin/weir demo --distribution zipf` on an otherwise idle machine with 32 cores, JDK 25 and the ahead-of-time cache: 20,000 writes/s through the triple fault.
57e8b57 (0.2.0) and f17a1482 ran alternately, three times each. All six runs passed all six promises.

| | 0.2.0 | f17a1482 |
|---|---|---|
| Healthy p99, ms | 6.46, 4.64, 4.80 | 4.54, 4.54, 4.93 |
| Fault p99, ms | 7.52, 6.02, 6.30 | 6.11, 6.24, **13.44** |
| Fault p99.9, ms | 13.06, 11.33, 11.33 | 12.29, 15.30, **56.32** |
| CPU per write in the fault, us | 166, 149, 162 | 154, 155, 164 |
| Convergence, s | 10.6, 10.0, 11.7 | 10.1, 10.6, 9.5 |
| Writes missed in the fault, of 1.2 million | 0, 0, 1 | 4, 5, 2 |
| Errors in the whole run, which also kills a node | 0, 0, 1 | **354, 24, 699** |

The independent time-limit reviewer (a model) traced the errors to late reports. The client had sent such a write twice, and a higher sequence of its writer overtook it.
One attempt got `SUPERSEDED` and the other no answer, so the client reports an unknown outcome, where 0.2.0 reported `SUPERSEDED` ([CL-7](bugs/CL-7.md)). No writer's newest report failed in those runs. [CL-26](bugs/CL-26.md) has the exact causes and the fix.

The third run's tail was not diagnosed.

## The demo after further fixes

The same method compared 57e8b57 with 0d9919c3. All six runs passed all six promises.

| | 0.2.0 | 0d9919c3 |
|---|---|---|
| Healthy p99, ms | 4.67, 4.45, 6.24 | 4.93, 4.61, 4.54 |
| Fault p99, ms | 6.62, 5.95, 7.39 | 6.50, 6.34, 6.24 |
| Fault p99.9, ms | 11.90, 11.01, 12.86 | **15.23, 16.26, 13.63** |
| CPU per write in the fault, us | 160, 147, 180 | 166, 156, 158 |
| Convergence, s | 11.4, 10.6, 9.9 | 10.1, **14.5**, 10.5 |
| Writes missed in the fault, of 1.2 million | 2, 1, 2 | 7, 2, 6 |
| Errors in the whole run | 2, 2, 2 | **8, 7, 12** |

[CL-26](bugs/CL-26.md) addressed the earlier errors. It also explains the remaining ones, which are late writes with a context. The differences in time were not diagnosed.

## The demo with db168cfb

The same method again, and all six runs passed all six promises. Other tenants took CPU time from three runs, so those do not show the fixes' cost. No difference was diagnosed.

| | 0.2.0 | db168cfb |
|---|---|---|
| Healthy p99, ms | 9.79, 4.67, 14.27 | 4.80, 4.99, 7.39 |
| Fault p99, ms | 16.26, 6.50, 11.84 | 6.78, 7.36, **24.83** |
| Fault p99.9, ms | 24.96, 14.59, 16.51 | 16.19, 15.10, **159.74** |
| CPU per write in the fault, us | 183, 161, 176 | 173, 188, **219** |
| Convergence, s | 11.2, 10.9, 9.6 | 10.9, 10.4, **17.8** |
| Writes missed in the fault, of 1.2 million | 0, 2, 0 | **5, 3, 5** |
| Errors in the whole run | 0, 3, 1 | **6, 4, 6** |
| Wait for the host's CPUs, s | 178, 1, 69 | 1, 1, 349 |

## The demo with 620d5e8c

The same method, and all six runs passed all six promises. By medians, a write in the fault costs 19% more CPU time, and its p99 is 14% higher. That was not diagnosed.

| Runs 1, 2, 3 | 57e8b57 | 620d5e8c |
|---|---|---|
| Healthy p99, ms | 4.96, 4.35, 4.58 | 5.12, 4.93, 4.99 |
| Fault p99, ms | 6.34, 5.95, 6.14 | 7.01, 6.94, 7.07 |
| Fault p99.9, ms | 11.39, 11.14, 11.65 | 12.22, 12.22, 14.08 |
| CPU per write in the fault, us | 152, 147, 151 | 175, 180, 181 |
| CPU per write when healthy, us | 123, 107, 116 | 133, 124, 130 |
| Convergence, s | 9.7, 9.7, 9.8 | 8.7, 11.9, 12.6 |
| Writes missed in the fault, of 1.2 million | 1, 0, 0 | 2, 3, 5 |
| Errors in the whole run | 2, 0, 0 | 5, 6, 7 |
| Slowest result under load, ms | 516, 306, 329 | 523, 972, 812 |

## Release 0.4.1 with 291baa80

`benchmarks/run triple-fault` on an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, JDK 25 and the ahead-of-time cache: 20,000 writes/s from the default client, with Zipf keys and phases of full length.
67de92e4 and 291baa80 ran alternately, three times each, each with its own client. All six runs passed promises 1 to 5; the benchmark did not check promise 6.

The medians of the fault p99, the healing p99 and the server CPU per write are within the ranges of 67de92e4.
Two medians are above those ranges: the client's CPU per write (21.8 against 20.7 us) and the errors (6 against 5). Every error of both commits was a write with `UNAVAILABLE`.
Four are below them: the p99 of the first 15 s, the healthy p99, the fault p99.9 and the convergence time.
The two commits' ranges overlap in every row, and no difference was diagnosed. Bold figures are worse than every run of 67de92e4.

| Runs 1, 2, 3 | 67de92e4 | 291baa80 |
|---|---|---|
| Write p99 in the first 15 s, ms | 8.19, 10.62, 9.86 | 8.03, **17.66**, 7.10 |
| Healthy p99, ms | 6.27, 5.95, 7.17 | 5.05, 4.89, 6.43 |
| Fault p99, ms | 7.01, 7.01, 6.59 | 6.97, 6.56, 6.75 |
| Fault p99.9, ms | 12.41, 13.95, 12.03 | 12.41, 11.84, 11.84 |
| Healing p99, ms | 13.82, 11.20, 9.34 | 9.98, 10.24, 10.69 |
| Read p99 in the fault, ms | 6.11, 5.92, 5.66 | 6.11, **6.14**, 6.05 |
| Server CPU per write in the fault, us | 155, 143, 146 | **158**, 146, 141 |
| Client CPU per write in the fault, us | 21.4, 20.7, 20.5 | **23.6, 21.8**, 20.7 |
| Convergence, s | 11.6, 10.7, 11.6 | **14.0**, 10.5, 10.4 |
| Writes missed in the fault, of 1.2 million | 2, 4, 0 | 2, **7**, 3 |
| Errors in the whole run | 5, 5, 2 | **6, 8**, 3 |
| Slowest result under load, ms | 232, 205, 143 | 147, 207, 225 |
| p99 of a bare replicated write, ms | 6.07, 6.17, 6.14 | **6.28**, 6.13, 6.16 |
| Wait for the host's CPUs, s | 14, 1, 1 | 2, 1, **25** |

## Release 0.4.1 with 51650cd0 and c2f41e67

Each pair of columns is three alternating runs, with 0.4.0 first.

| Triple fault with Zipf keys | 67de92e4 | 51650cd0 |
|---|---|---|
| Fault p99, ms | 7.3, 7.2, 6.9 | 6.9, **7.5**, 7.0 |
| Healing p99, ms | 9.9, 10.9, 9.9 | **11.2, 12.8**, 10.0 |
| Errors | 3, 1, 3 | **5**, 3, **12** |

The medians of the CPU time were within the range of 0.4.0. No difference was diagnosed.

| `benchmarks/run starvation` | 67de92e4 | c2f41e67 |
|---|---|---|
| Fault p99, ms | 26.5, 25.3, 25.3 | **27.5, 27.0, 27.5** |
| Runs that failed promise 5 | 3 of 3 | 2 of 3 |

Nearly all errors came from the starved generator ([TI-17](bugs/TI-17.md)).

## Release 0.4.1 on 12 nodes

`benchmarks/run time-breakdown` on the idle 32-core machine: 40,000 writes/s with Zipf keys, twice the nodes and the rate of the runs above, and [a sampler](time-breakdown.md) beside them.
67de92e4 and b9ca5b11, whose product code is that of c2f41e67, ran alternately, each with its own client. All six runs passed promises 1 to 5.

| Runs 1, 2, 3 | 67de92e4 | b9ca5b11 |
|---|---|---|
| Write p99 in the first 15 s, ms | 25, 48, 42 | 32, 31, 21 |
| Healthy p99, ms | 6.11, 6.01, 7.84 | 7.26, 7.01, **9.98** |
| Fault p99, ms | 7.04, 6.46, 34.3 | 6.59, 6.94, 6.66 |
| Fault p99.9, ms | 12.35, 11.33, 157.69 | 13.25, 12.41, 12.22 |
| Healing p99, ms | 10.24, 9.73, 17.28 | 10.56, 10.37, 10.88 |
| Read p99 in the fault, ms | 6.30, 5.89, 16.06 | 6.40, 6.75, 6.50 |
| Server CPU per write when healthy, us | 115, 95, 110 | 107, 107, 111 |
| The same in the fault, us | 162, 149, 144 | 152, **166**, 159 |
| The same while healing, us | 273, 270, 244 | **275, 283, 291** |
| Client CPU per write in the fault, us | 20.5, 17.6, 18.5 | 19.9, **21.8, 21.1** |
| Disk reads in the fault, MB/s | 47, 48, 45 | 47, 47, 47 |
| Disk reads until convergence, MB/s | 105, 109, 116 | **147, 147, 157** |
| Convergence, s | 12.6, 11.5, 9.7 | 12.2, 11.4, 10.8 |
| Errors in the whole run | 14, 14, 17 | 12, 9, 7 |
| Wait for the host's CPUs, s | 5, 2, 5 | 1, 4, 3 |

- **Healing costs more: by medians, 35% more disk reads and 5% more CPU time.** The scan threads took 10.9 to 12.9% of a core against 9.7 to 10.5%. The commit that causes it was not found.
- The shared disk was slow during the third run of 67de92e4: a write took 0.32 ms in the fault, against 0.14 to 0.17 in the other five. That run widens the ranges of 0.4.0. Against its other two runs, every healing p99 is 1 to 12% higher, and every healthy p99 at least 15%.
- The errors did not rise again. All were writes with `UNAVAILABLE`. The generator logs the first message of each kind, and on b9ca5b11 each began with `one attempt was refused, but another may still take effect` ([CL-26](bugs/CL-26.md#the-unknown-outcomes-that-remain)).
  0.4.0 had the same messages, and in its third run also a client timeout.

## Release 0.4.1 with 84ff60d2

`benchmarks/run triple-fault --distribution zipf --nodes 6` ran alternately on an idle machine with 32 cores, 0.4.0 first. Every run passed promises 1 to 5.

| | 0.4.0 (67de92e4) | 84ff60d2 |
|---|---|---|
| Write p99 in the first 15 s, ms | 8.3, 14.3, 8.7 | 30.2, 11.8, 10.1 |
| Healthy p99, ms | 6.2, 7.5, 6.7 | 6.1, 7.1, 6.1 |
| Fault p99, ms | 7.0, 13.3, 6.8 | 7.3, 7.9, 7.5 |
| Healing p99, ms | 10.3, 10.7, 10.8 | 11.8, 11.9, 11.8 |
| Server CPU per write in the fault, µs | 154, 161, 149 | 158, 165, 164 |
| Client CPU per write in the fault, µs | 21.5, 23.1, 21.5 | 22.1, 23.5, 23.2 |
| Convergence, s | 10.3, 10.2, 10.4 | 11.3, 9.9, 11.4 |
| Errors in the whole run | 12, 7, 5 | 0, 8, 0 |

By medians, the healing p99 is 11% higher and the CPU time 7 to 8%, both beyond the range of 0.4.0. The second run of 0.4.0 had the most steal time. No difference was diagnosed.
This is the Java client. Plain RESP clients lost more, which is [TI-19](bugs/TI-19.md).

## Release 0.4.1 with 99994f31

`benchmarks/run triple-fault --distribution zipf --nodes 6` ran alternately on an idle AMD EPYC virtual machine with 32 cores, 0.4.0 first, each commit with its own client and ahead-of-time cache.
All six runs passed promises 1 to 5. Bold figures are worse than every run of 0.4.0.

| Runs 1, 2, 3 | 0.4.0 (67de92e4) | 99994f31 |
|---|---|---|
| Write p99 in the first 15 s, ms | 10.05, 11.58, 9.21 | 9.21, 8.19, 8.83 |
| Healthy p99, ms | 6.21, 6.27, 6.69 | **7.46**, 5.79, 5.82 |
| Fault p99, ms | 7.46, 7.04, 7.10 | **8.77**, 7.26, 7.07 |
| Fault p99.9, ms | 13.12, 14.14, 12.80 | **14.27**, 12.73, 11.90 |
| Healing p99, ms | 11.97, 9.86, 11.13 | **13.76**, 10.75, **12.10** |
| Read p99 in the fault, ms | 6.14, 5.95, 6.11 | **7.33, 6.46**, 6.14 |
| Server CPU per write in the fault, µs | 163, 152, 156 | **187**, 155, 151 |
| Client CPU per write in the fault, µs | 22.8, 22.3, 22.6 | **26.6**, 22.3, 21.9 |
| Convergence, s | 11.6, 11.2, 10.7 | **14.3**, 11.6, 11.5 |
| Time to cool the slow node, ms | 364, 420, 412 | 351, 365, 376 |
| Writes missed in the fault, of 1.2 million | 4, 0, 0 | 2, **5**, 4 |
| Errors in the whole run | 6, 2, 3 | 4, 6, 4 |
| Slowest result under load, ms | 190, 208, 209 | **218, 255, 243** |
| Peak RSS of a node, MiB | 1,330, 1,322, 1,317 | 1,316, 1,319, 1,318 |
| p99 of a bare replicated write, ms | 6.24, 6.24, 6.20 | 6.22, 6.09, 6.23 |
| Wait for the host's CPUs, s | 1.0, 0.8, 1.1 | **3.6**, 1.1, 0.5 |

Three medians of Weir are above the range of 0.4.0: the healing p99 (9% over its median), the read p99 in the fault (6%) and the slowest result (17%). The healing p99 was also higher with 84ff60d2.
The medians of the fault p99, the server CPU per write, the convergence time and the errors are within that range.
The first run of 99994f31 was the worst in most rows. It also had the most steal time, though only 0.09% in the fault. No difference was diagnosed.
This is the Java client; plain RESP clients were not measured.
