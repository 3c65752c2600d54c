# The baseline commit

The tag `baseline` is commit `c573d5e`. It is the first on which the integration tests and the full-size demo were both seen to pass.
Later versions are measured against it. It already has a first round of tuning, so two earlier commits are listed too.

Machine: a 32-core KVM guest (AMD EPYC, JDK 25, one virtio disk), with 6 nodes of 2 cores each. `bin/weir demo` ran with the
options shown; the fault lasts 60 s.

| Commit | Options | Healthy p99 ms | Fault p99 ms | Fault p99.9 ms | CPU µs per write, healthy and fault | Peak RSS MiB | Promises |
|---|---|---|---|---|---|---|---|
| `c573d5e` | Defaults, on another such machine with builds on its other 16 cores | 22.4 | 22.4 | 34.8 | 217, 249 | 1,230 | All held |
| `c573d5e` | Defaults, with 165 s of CPU time withheld by the hypervisor | over 500 | 96.3 | 179 | 230, 203 | 1,230 | **4 failed** |
| `c573d5e` | `--fault paused --distribution zipf` | 16.6 | 16.3 | 28.4 | 155, 190 | 1,213 | All held |
| `c573d5e` | `--fault stalled --workload latest --rate 60000` | 15.6 | 21.6 | 35.3 | 79, 82 | 1,302 | All held |
| `f4b77b4` | Defaults, 3 runs | 16.3-20.1 | 14.9-16.0 | 23.9-25.6 | 151-182, 202-206 | 1,233 | All held |
| `8616a6c` | Defaults, 3 runs | 13.6-16.3 | 15.1-15.6 | 26.9-31.4 | 164-189, 162-171 | 1,290 | All held |

On 12 nodes at 3,333 overwrites/s each, `c573d5e` took 94 to 97 µs of CPU per write, with a p99 of 12.8 to 13.6 ms.
write-path-speed.md has that run, and the saturated figures of `f4b77b4` and `a3d87ab`. `a3d87ab` precedes the baseline by a few fixes.

## Earlier peaks

Three runs at `a3d87ab`, with 4,096 in flight and 30 s of warm-up: 201,452, 220,466 and 218,072 overwrites/s at 36.5, 32.2 and 31.2 µs, and
78,862, 174,214 and 175,062 new keys/s at 64.3, 48.4 and 50.3 µs. A still earlier build reached 5.0 and 6.5 times Cassandra's rate at a p99 of 50 ms,
in separate runs on a busy machine. One more demo, on a host that withheld 390 s of CPU time, had a fault p99 of 93 ms.

## Against `4c50056`

With a 30 s fault, `4c50056` had a healthy p99 of 10.8, 11.0 and 11.3 ms and a fault p99 of 17.2, 17.8 and 16.4; the baseline 10.9, 10.6 and 11.6, and 16.6, 16.4 and 17.3.
Saturated, they took 258, 251 and 248 thousand overwrites/s at 23.6, 23.8 and 24.5 µs, and 203, 244 and 235 thousand at 31.8, 27.2 and 27.9 µs.
CPU per overwrite fell by 15%, with ranges that do not overlap. The 7% gain in rate is within the
baseline's spread, and the new-key rate varies twofold in both commits. The demo's latency is unchanged. The baseline refused 805 to 1,109 writes
per demo outside the healthy and fault phases, and `4c50056` none. **Convergence got slower:** the check ended after 21 to 24 s against 13 to 16, and last saw a copy
behind at 15 to 18 s against 12 to 15. The newer check confirms about 30% more copies, and repair no longer reads ahead; neither was isolated.

## Against `5bf2344`

`bin/weir demo --warmup-seconds 30 --baseline-seconds 15 --fault-seconds 60` on an idle machine, in this order. `5bf2344` had its ahead-of-time cache.
All six promises held in each run. A phase's cell is its p99 and p99.9 in ms, and its CPU µs per write.

| Commit | Warm-up | Healthy | Fault | Healed | Destroyed | Sick host's p99 | Last seen behind; check ended, s | Errors |
|---|---|---|---|---|---|---|---|---|
| `c573d5e` | 268, 614, 252 | 11.01, 13.18, 98 | 16.13, 25.47, 211 | 19.71, 34.05, 315 | 45.06, 68.10, 273 | 17.54 | 21.0; 22.6 | 401 |
| `5bf2344` | 34, 158, 186 | 10.75, 12.35, 92 | 15.36, 24.32, 195 | 22.53, 48.90, 294 | 23.42, 36.61, 97 | 16.64 | 5.9; 31.9 | 0 |
| `c573d5e` | 274, miss, 242 | 11.20, 13.38, 107 | 16.64, 30.34, 209 | 21.38, 37.63, 321 | 42.50, 61.70, 261 | 18.05 | 21.0; 22.8 | 835 |
| `5bf2344` | 62, 196, 177 | 10.43, 12.03, 81 | 16.26, 24.45, 214 | 24.06, 49.66, 291 | 22.14, 32.13, 109 | 17.41 | 5.9; 32.1 | 0 |
| `c573d5e` | 217, miss, 246 | 11.01, 13.12, 94 | 16.64, 25.86, 216 | 22.40, 38.14, 320 | 65.28, 87.04, 244 | 18.05 | 21.0; 22.2 | 863 |
| `5bf2344` | 23, 164, 180 | 11.01, 13.06, 87 | 14.91, 23.81, 188 | 21.63, 37.38, 296 | 22.91, 38.40, 105 | 16.13 | 5.1; 29.0 | 0 |

The clear gains are in the warm-up and after a node is destroyed. The fault p99 is 8% lower by the median, but the ranges overlap. In the fourth run the
host withheld 8 s of CPU time, against 2 to 3 s in the others. **The healed phase's p99.9 is worse** in two of three runs. "Last seen behind" fell from 21 to 6 s,
but the newer check pauses its sample while copies are behind and ends 9 s later, so that is no measure of the repair rate alone.

## The peak against `c069cf2`

Overwrites with the command in runs/performance.md, in this order. `c069cf2` had its cache. New keys were not run again.

| Commit | Warm-up: writes/s; p99 ms; µs | Measured writes/s | p99; p99.9 ms | µs per write | Server cores | Refused | CPU time withheld by the host, s |
|---|---|---|---|---|---|---|---|
| `c573d5e` | 83,865; 198; 84.6 | 197,099 | 45.6; 61 | 34.3 | 6.8 | 0 | 251 |
| `c069cf2` | 156,025; 55; 44.8 | 180,999 | 43.3; 350 | 37.6 | 6.8 | 109 | 164 |
| `c573d5e` | 166,539; 74; 49.1 | 195,410 | 46.9; 72 | 36.9 | 7.2 | 0 | 26 |
| `c069cf2` | 192,909; 58; 37.0 | 209,643 | 51.7; 104 | 28.9 | 6.1 | 0 | 5 |
| `c573d5e` | 170,414; 77; 48.1 | 170,702 | 77.3; 367 | 42.0 | 7.2 | 1,151 | 2 |
| `c069cf2` | 232,395; 47; 29.9 | 235,681 | 50.4; 70 | 26.2 | 6.2 | 0 | 0.3 |

**No run met 25 µs**, which `4c50056` did. The baseline's median also fell, from 235 to 195 thousand writes/s, so this host was slower. The cache costs
about 8% of the warm peak too (aot-cache.md); the two causes were not separated.
