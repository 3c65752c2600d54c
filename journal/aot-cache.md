# Compiler bursts and the ahead-of-time cache

## Problem

Nine of 36 fault scenarios missed the 50 ms limit, each for a few seconds as a fault began or healed, or after a restart. The
[JVM options tried before](write-path-speed.md#latency-when-a-fault-begins-and-ends) either did nothing or cost a fifth of the peak.

A compilation log (`-Xlog:jit+compilation=debug,deoptimization=debug`) and each thread's run and wait time (`/proc/PID/task/TID/schedstat`) showed the cause.
In the 5 s after a partition healed, one node hit at least 90 uncommon traps and started about 140 C2 compilations. Most traps were in shared code: Netty's decoder
and handler chain, `HashMap`, `CompletableFuture`, and the store's write path. Six nodes then used 3 to 4.6 cores for C2, and on 8 cores nothing was idle.
No single method dominated, so `dontinline` lists could not help.

## Options

The half/half scenario at scale 0.25, on four 8-core VMs that differ in speed. Each figure is one run's p99 in the 6 s after healing, in ms.

| Option | VM a | VM b | VM c | VM d |
|---|---|---|---|---|
| None | 94 | 37 | 111 | 132 |
| `ActiveProcessorCount=2`, as in all rows below | 99 | 70 | 73 | 68 |
| C2 thread under `SCHED_IDLE` | | | 60 | 72 |
| That, and 100 µs time slices for the loop and the log writer | 60 | 42 | 57 | 75 |
| Those, and the background readers under `SCHED_IDLE` | | | 69 | 45 |
| `FreqInlineSize=100` and the short slices | 93 | 38 | 80 | 82 |
| `FreqInlineSize=100` and idle C2 | | | 48 | 53 |
| Ahead-of-time cache | 47 | 15 | | |
| **The cache and idle C2** | 30 | 17 | | |

The cache in this table was trained on the same scenario. `weir train` has its own scenario, which uses no proxy and no network partition; all later figures use that.

**The cache removes the work.** It holds the profiles of a node that has been through faults, so the first compilation already has the rare branches.
On the same 8 cores, C2's CPU time for six nodes fell from 81 to 47 s in the warm-up, from 9.4 to 2.6 s in the partition, and from 11.2 to 4.0 s in the healing.

**The idle policy moves what remains out of the way.** With the cache in both, six nodes that restart at once had a p99 of 129 ms without it and 26 ms with it
(one run each, on two VMs). The warm-up's p99 fell from 172 to 71 ms on VM a, and from 79 to 27 ms on VM b. A nice value had shown no such gain. The likely reason
is that `weir cluster start` gives each node its own scheduler group, within which alone a nice value counts, while Linux places a waking thread on any
core that runs only idle-policy threads.

Short time slices and idle background readers showed no gain of their own, and need a native call, so they were not built.

## Cost

`d195315` against `c3164d0`, which adds the cache, the idle policy and the processor count among other changes. Six nodes of 2 cores, saturated with overwrites, three alternating runs:

| Seconds of load | Thousand writes/s before | After | p99 ms before | After |
|---|---|---|---|---|
| 0 to 10 | 138, 173, 168 | 179, 186, 192 | 135, 101, 82 | 74, 70, 67 |
| 10 to 45 | 227, 236, 215 | 237, 253, 232 | 43, 49, 49 | 43, 42, 45 |
| 45 to 60 | 245, 262, 252 | 233, 228, 235 | 45, 44, 40 | 45, 49, 47 |

The warm peak is 8% lower, because the code is compiled for more cases. Turning off uncommon traps had cost 21%, and `FreqInlineSize=100` 7 to 20%.
The p99 under faults is the main measure, so the cache is used whenever it exists. A node without the file runs as before.

The idle policy could starve the compiler on a saturated node. In four side-by-side pairs of saturated 2-core nodes, the first 10 s were slower in three, by 11 to 23%, and the next 40 s faster in all.

## Where the cache comes from

| Option | Assessment |
|---|---|
| Ship it in the tarball | It is valid for one JDK build only. |
| Record each node's first run | That run has no faults, and the cache is written only at exit. |
| Train at the first `weir server` | 80 s before a node serves, and a second cluster on a production host. |
| **An installation step, `weir train`** | Chosen. The demo, the long fault tests, the benchmarks and the Dockerfile run it; a node without it logs a warning. |

Two things failed on the way:

- The JVM accepts a cache after the installation has moved, but its classes then have no `CodeSource` location, and the class preloader crashed the node.
  The jars' paths are now part of the file's name, with their sizes, their times and the JDK's release file, so a cache that exists is one that applies.
- The training's ports were inside one machine's ephemeral range, and an outgoing connection took one. Temporary clusters now start at port 12,000.

The class path is sorted because the JVM compares its order, which for `lib/*` is that of the file system. Cached call adapters are off, because they are
machine code for the training host's CPU. Not trained: TLS, the HTTP data API, backups and large values; their first use still deoptimizes.

## What remains

The first healing of a cluster is still its slowest. With three overlapping faults repeated six times, the p99 of the 150 ms after each healing was 37, 26, 18, 16, 13 and 10 ms.
Wrong guess: the JVM compiles a class's cached methods only once it is initialized, so initializing all of Weir's classes at start-up would help. Together with longer pauses in the
training, it gave 11 and 12 ms for the first healing against 15 and 16, and 34 and 36 ms for the second against 12 and 11. It was dropped.
