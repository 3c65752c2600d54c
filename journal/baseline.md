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

docs/performance.md has the alternating runs. CPU per overwrite fell by 15%, with ranges that do not overlap. The 7% gain in rate is within the
baseline's spread, and the new-key rate varies twofold in both commits. The demo's latency is unchanged. The baseline refused 805 to 1,109 writes
per demo outside the healthy and fault phases, and `4c50056` none. **Convergence got slower:** the check ended after 21 to 24 s against 13 to 16, and last saw a copy
behind at 15 to 18 s against 12 to 15. The newer check confirms about 30% more copies, and repair no longer reads ahead; neither was isolated.
