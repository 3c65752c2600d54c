# Does one machine reproduce the half-speed failure?

[On 120 machines](full-size.md), a node at half speed never caught up under load, and its peers waited for it. `benchmarks/fleet local` imitates such nodes on one machine.

**The benchmark reproduces that symptom for 0.4.1.** In all three runs, at least half of the nodes had not healed 60 s after the faults. Only run 1 is good evidence, because the host took CPU time from runs 3 and 5.
**It does not show that 45ef443a fixes the failure.** That commit healed in 25 s in run 2, but both slow servers missed the 60 s in run 6, and all nodes did in run 4, which had the most steal time.

## Method

Release 0.4.1 (e45ba09f) and the candidate 45ef443a ran alternately, three times each and without warm-up runs, on a virtual machine with 32 AMD EPYC cores. It ran nothing else, but its host was shared.
Each checkout was built with `bin/weir train`, and ran its own servers and generators under the candidate's script:

```sh
../candidate/benchmarks/fleet local --server bin/weir --generator bin/weir --skip-floor \
  --duration-factor 0.6 --read-back-seconds 3 --output-directory "$(mktemp -d)/r"
```

Two generators with default clients send 40,000 writes/s to 12 servers. The servers `n4` and `n11` and one generator have one CPU less, and are stopped half of the time. `n6` has the slow disk.
The triple fault lasts 36 s. After it, the load continues for 37 s, and the observation for 60 s. The check of promise 3 ends after 35 s instead of 60 s, so **its FAIL does not prove a broken promise**.

A node has healed when `weir_sync_lag_seconds` shows that it has all earlier writes. For a healing time, "miss" means not within the 60 s. For a percentile, it means a failed request.
A quiet generator lost at most a tenth of its CPU time to steal time, and "none" means that neither was quiet. Four values in a cell are the phases start, healthy, fault and healing.

## Results

| Run, in order | 1: 0.4.1 | 2: 45ef443a | 3: 0.4.1 | 4: 45ef443a | 5: 0.4.1 | 6: 45ef443a |
|---|---|---|---|---|---|---|
| CPUs waited for the host, s in total | 5 | 2 | 219 | 993 | 524 | 53 |
| Steal time of the last full-speed nodes while healing, % | 0 | 0 | 7 | 19 to 20 | 26 to 27 | 0 |
| **Healed, s: half; 90%; all** | 58; miss; miss | 11; 19; 25 | All miss | All miss | All miss | 47; miss; miss |
| **Nodes not healed, of 12** | 6 | 0 | 10 | 12 | 12 | 3 |
| Last three nodes, ties by index | n0, n3, n4 | n6, n11, n8 | n0, n1, n2 | n0, n1, n2 | n0, n1, n2 | n3, n4, n11 |
| Nodes with undelivered hints after 60 s | 10 | 8 | 12 | 12 | 12 | 11 |
| Fault, all generators: write p50; p99, ms | 5.7; 132 | 4.8; 216 | 6.4; 143 | 31.2; miss | 18.7; 297 | 9.9; 307 |
| Fault, quiet generator: write p50; p99, ms | 3.6; 36.1 | 3.4; 46.1 | 3.8; 39.2 | None | None | 4.0; 172 |
| Fault, quiet generator: read p99, ms | 101 | 139 | 114 | None | None | 217 |
| Writes accepted, %: healthy; fault | 99.999; 99.999 | 100; 99.999 | 99.998; 99.999 | 97.995; 98.808 | 98.395; 99.999 | **87.502**; 99.994 |
| Hinted in the fault, % | 6.7 | 3.5 | 7.9 | 8.9 | 11.8 | 4.8 |
| Server CPU per write, µs | 226; 194; 185; 257 | 219; 129; 196; 234 | 265; 171; 196; 267 | 304; 227; 250; 306 | 303; 223; 233; 256 | 245; 324; 194; 244 |
| Client bytes per write in the fault | 3,434 | 932 | 3,420 | 916 | 3,227 | 938 |
| Promise 1 | Not checked | PASS | Not checked | PASS | Not checked | PASS |
| Promise 2 | PASS | PASS | PASS | PASS | PASS | PASS |
| Promise 3 at 35 s: copies behind or unreadable | FAIL: 7,692 or more | FAIL: 1 | FAIL: 9,977 or more | FAIL: 47,539 or more | FAIL: 39,228 or more | FAIL: 31,677 or more |
| Promise 4 | FAIL | FAIL | FAIL | FAIL | FAIL | FAIL |
| Promise 5: slowest result, ms | PASS: 1,910 | PASS: 1,066 | PASS: 1,977 | FAIL: 2,199 | FAIL: 2,325 | FAIL: 2,163 |

## What the runs show

- **Run 1 resembles the real failure.** The slow server `n4` and several full-speed nodes had not healed 23 s after the load ended. The median node was much later than on 120 machines (58 s against 8 s), presumably because most of 12 nodes are peers of a slow one.
- **The cause is not confirmed.** Only summary rows were kept, without pull rates or the sync lag over time. The runs show "not within 60 s", not "never", and there was no control with `--pause-percent 0`.
- **Only runs 1 and 2 compare the commits under like conditions.** In that one pair, the candidate healed much sooner, and had a higher p99 in the fault. It had the higher p99 of all generators in the other two pairs too.
- **Run 6 is unexplained.** It accepted only 87.5% of the writes before any injected fault, and the run had 44,056 client timeouts, although its CPUs waited little for the host.
  In that phase, the median server's compilers took 34% of a core, against 8% in run 2. The disk's figures were not kept, so both the host's disk and a defect in Weir are possible.
- **Hints still outlast the data.** In run 2, 8 nodes had undelivered hints 35 s after the last node had healed.

The next measurement should repeat this at full duration with the whole reports kept, and with the control.
