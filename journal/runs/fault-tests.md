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

## Rounds for 0.2.0

Each scenario ran once per round, alone on a noisy 8-core VM, which is half of the intended size, after `weir train`. The [first round](../fault-tests.md#five-failures-before-020) led to several fixes.
No run reported a lost write, a wrong answer, two owners or late convergence.

| Commit | Scenarios | Passed |
|---|---|---|
| `29e4870` | 36 | 31 |
| `2fa2d7a`, with the compilers at normal priority | 36 | 31 |
| `efba7ff` with the generator's bounded scan | 12 | 10 |
| Shortly before `29e4870`, with a log of stalls | The 30-minute soak | Yes, with a worst p99 of 9 ms |

Steal and idle time are for the phases that failed.

| Commit | Scenario | Failure | Steal, % | Observation |
|---|---|---|---|---|
| `29e4870` | Loss of all processes and one disk | 3 replies after 2 s | 0 | No idle CPU. |
| | Suspended replica | p99 52 ms | 14 to 25 | The generator sent up to 57 ms late. |
| | Slow disk under repair | p99 98 ms | 0 | The generator sent up to 148 ms late. |
| | No metadata quorum | p99 78 ms | 4 to 11 | 4 to 9% idle in the slow seconds. |
| | Random faults | p99 54 to 91 ms in 6 phases | 4 to 11 | 7 to 19% idle. |
| `2fa2d7a` | Loss of all processes and one disk | 120 replies after 2 s | 0 | No idle CPU. |
| | The 64-tree restart | 83 replies after 2 s | 1 to 4 | No idle CPU during the restart. Its later checks did not run. |
| | Slow disk under repair | p99 105 ms | 0 | The generator sent up to 148 ms late. |
| | 1 Mbit/s | p99 61 ms | 0 to 2 | The generator sent up to 108 ms late. |
| | No metadata quorum | p99 54 ms | 0 to 12 | 7 to 15% idle in the slowest seconds. |
| `efba7ff` | Slow disk under repair | p99 67 ms | 0 | The generator sent up to 72 ms late. |
| | 1 Mbit/s | p99 over 50 ms in several phases of the fault | 31 to 52 | |
| | | p99 50.2 ms after the fault | 0 | The generator sent up to 66 ms late. |

The generator is late when the convergence check starts, because the check runs on its thread. The search for shared keys could scan the whole write log in one poll.
Bounding that lowered the delay from 148 to 72 ms and from 108 to 66 ms, in one run each, and both scenarios still fail. The rest was not profiled.

## After the client's fallback

Each scenario ran once per round on its own 8-core VM, three in a row on each of twelve. In the second round, the random faults ran on 16 cores.

| Commit | Scenarios | Passed | Failure |
|---|---|---|---|
| `b1cf9d3` | 36 | 34 | The loss of all processes had a reply after 2,023 ms. The random faults had a p99 of 52 and 70 ms in two phases. |
| `6d75fe6f` | 36 | 35 | After the 64-tree restart, one running node left one request unanswered for 2 s. |

The first failure was the [test's own](../fault-tests.md#a-late-reply-that-was-the-tests-own). In nine further runs with times from both sides, the node answered 1,502 to 1,511 ms after it had read a request, and two runs still exceeded 2 s.
The 64-tree restart then ran once on 16 cores with `73bcd984`, and passed. Its failure on 8 cores is not fixed.
