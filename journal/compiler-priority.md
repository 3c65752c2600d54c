# The optimizing compiler runs at normal priority

## Problem

Nodes moved the C2 thread to `SCHED_IDLE` (`aot-cache.md`), on the assumption that nothing waits for it. A safepoint does, whenever that thread is running inside the VM.
With three nodes, a generator and two busy loops on 2 cores and in one scheduler group, the time to a safepoint reached 1.9 and 3.3 s. The event loop is stopped for that time.

## Options

| Option | Assessment |
|---|---|
| A nice value | It had shown no gain. |
| Keep the policy where a node has its own scheduler group | `setsid` creates a group only with autogroups on and outside a CPU cgroup, so the node would have to detect its environment, and a wrong guess stops writes. |
| Normal priority, with the setting `jvm.idle_compiler` | Chosen. |

In the same overload, the longest of 161 times to a safepoint is now 32 ms.

## Cost

Three new nodes shared 4 cores at 5,000 writes/s, with the ahead-of-time cache, on a 32-core VM with a load average of 15 to 22. The runs alternated. Figures are write p99 in ms.

| Run | Policy | First 10 s | Second 10 s | Third 10 s |
|---|---|---|---|---|
| 1 | Idle | 116 | 18 | 23 |
| 2 | Normal | 303 | 16 | 22 |
| 3 | Idle | 134 | 15 | 18 |
| 4 | Normal | 230 | 12 | 18 |
| 5 | Idle | 196 | 17 | 19 |
| 6 | Normal | 177 | 16 | 24 |
| 7 | Idle | 147 | 15 | 15 |
| 8 | Normal | 160 | 14 | 19 |

When all nodes start at once, the median p99 of the first 10 s rises from 141 to 204 ms, and the ranges overlap. After that the difference is within the noise. The seconds after a network partition heals were not measured.
