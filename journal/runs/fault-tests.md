# Fault test runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Results

Each scenario ran once at full length on `5bf2344` plus the input budget of `c069cf2`, with nodes on JDK 25. Of 36 scenarios, 34 passed and 2 **failed**,
both on the 50 ms limit alone. None reported a lost write, a wrong answer, late convergence or a late reply.

| Where | Scenarios | Passed | Worst checked p99 |
|---|---|---|---|
| 16 AMD EPYC cores each, two at a time on one disk | The 64-tree restart, failing handoff, no metadata quorum, the split in half, 1 Mbit/s, the slow disk | 6 of 6 | 18 to 26 ms |
| | Random faults | **No** | 71 ms, in the 0.1 s after three overlapping faults ended |
| | The 30-minute soak, which is not one of the 36 | Yes | 18 ms |
| An 8-core virtual machine each, half of the intended size | The 2-minute outage | **No** | 52 ms, in the 6 s after it, with at most 8% of the CPU idle |
| | The other 28 | 28 of 28 | 45 ms; the triple fault 26 ms |

Two fixes followed, and these scenarios ran once more:

| Commit | Scenario | Result |
|---|---|---|
| `c069cf2`, 8 cores | The missed delete, expiry, the triple fault and a 14-minute soak | Passed |
| `0be6891`, 16 cores | The 2-minute outage | Passed, with 22 ms |
| | Random faults | **Failed**, with 50.2 and 50.9 ms in two single faults. The host withheld 22 to 25% of the CPU time then. The phase that had failed before had 18 ms. |

The scenarios in the first row got 16 cores because they had missed the limit on 8, or come close, in [earlier runs](../fault-tests.md#with-the-ahead-of-time-cache).

On 8 cores, nine scenarios missed the latency limit without the ahead-of-time cache.
