# TI-19: Plain RESP clients miss promise 4 in the promise check, which 0.4.0 passes

Status: open

**Found by** `tools/promise-check/check.py --scenario triple-fault`, with 5 local nodes and 1,000 writes/s. Its other promises passed in every run, and so did the scenario `faults`.

**How it showed.** The runs are in order. The first ran beside two reproducers, and the second and third beside a tester on other cores. Figures are write p99 in ms.

| Build | Checker | RESP, baseline | RESP, fault | Java, baseline | Java, fault |
|---|---|---|---|---|---|
| 02fac4d5 | Its own | 45.5 | **59.4** | 11.3 | 19.1 |
| 02fac4d5 | Its own | 45.4 | **51.9** | 10.3 | 18.1 |
| 0.4.0 | Its own | 29.6 | 22.3 | 9.3 | 15.2 |
| 02fac4d5 | Its own | 49.2 | **56.1** | 10.2 | 18.2 |
| 02fac4d5 | That of 0.4.0 | 47.4 | **58.2** | 9.5 | 19.9 |

Two runs before 0.4.0 had 20 and 26 ms for RESP in the fault. So it is a regression of 0.4.1, and it shows without a fault too.

**Cause.** Not traced, and no fix was tried. The commit is not bisected; this scenario had not run since 0.4.0. A p99 just above 40 ms suggests a delayed TCP acknowledgement, which is a guess.

**Test.** `resp_pipelines_miss_latency_limit.py` runs that command, and is expected to fail.
