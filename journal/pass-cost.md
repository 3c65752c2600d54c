# The cost of a pass, of a rebuild and of a checkpoint

This entry continues [batched-store-path.md](batched-store-path.md), after [the log kept compressed values](compress-once.md). The machine and its noise are as in that entry. **The CPU targets remain missed.**

## Where the time goes

Percent of a healthy node's samples without the compilers, at 10,000 copies/s, with 420 passes and 280 commits a second. The profiler inflates the kernel's share.

| Part | % | What stands in the way |
|---|---|---|
| Log thread, and waking it | 20 | A write, an inode update and a flush of the device for each commit. The path check is 1.8. |
| Sockets | 16 | On loopback, a send includes the receiver's wake-up. |
| Frames: decode, decide, log and index | 15 | No step has over 2. |
| Flushes and checkpoints | 16 | Zstandard has 7, and the growth of key filters 2.4. |
| Reads, with their threads | 13 | |
| The loop's sleeps | 3 | |
| Timers, completions and the rest | 17 | |

## The interval follows the clients

Three nodes of one cluster differed only in `network.batch_interval_us`, in one run. The one with 2 ms was being profiled, so only the other two compare.

| Interval | Passes; commits per second | Loop; log thread, ms per second |
|---|---|---|
| 4 ms | 240; 220 | 219; 61 |
| 6 ms | 169; 168 | 205; 48 |

So a pass with its commit costs about 0.4 ms here, and 470 of them are over a third of a node. The options lower either their number or their parts.

| Option | Assessment |
|---|---|
| One wake-up that completes a commit and submits the next | Reasoned only. With a sync of 0.35 ms, it adds 1.65 ms to each write and saves one of five wake-ups. An interval of 3.3 ms adds 0.65 ms on average, and saves 40% of all of them. |
| `O_DSYNC` in place of a write and a sync | Reasoned only. Without forced unit access, which these devices lack, the kernel makes the same device requests. It saves one system call. |
| A longer interval for a node that waits for a core | Not needed. The interval counts from the start of a pass, so such nodes already made 20 to 200 passes a second. |
| **A longer interval for clients that wait anyway** | Chosen |

The signal is the *span* of a frame: the client's time of its last record minus that of its first. The interval is half of the mean span, from one to three times the configured one.
A record's age would include the skew of the node's clock, and the gap between two frames cannot tell a client that batches from one that writes little.
After a pass with background work, the configured interval applies, so that round trips of repair do not get longer.

Nodes with and without the rule ran in one cluster, whose client flushed every 13 ms.

| Without; with | Passes/s | Commits/s | Node, µs per copy |
|---|---|---|---|
| On the shared disk, which limited the commits | 284; 204 and 248 | 144; 134 and 133 | 39.9; 37.0 and 37.9 |
| On tmpfs | 251; 206 and 209 | 185; 167 and 169 | 33.1; 32.7 and 34.0 |

**These runs show 1 to 4% less time in the loop, and no clear gain for a whole node.** Steal time had already halved the control's passes, and the checkpoint threads differ by more than that.
The slope above predicts about 15% for a node that makes 470 passes a second, as on 120 machines, which is unconfirmed. The rule adds up to 2 ms to a write's mean wait (calculated), and its effect on the p99 was not measured.

## Tree rebuilds

Wrong guess: that a rebuild reads values. It reads only key blocks and index rows, and its profile is flat. The terms now go to two lists, in place of a sorted map of states with locations.

A store of 86,000 keys in 12 runs per partition was rebuilt 50 times, in two processes at once. The scan thread took 1.59 to 1.75 µs per key before, and 1.18 to 1.24 after.
The loop took 0.31 and 0.37 µs, with a comparison for each key that a hash lookup has since replaced, unmeasured.

A stored digest for each run would make history nearly free, and was not built. It needs the terms of dead entries, and a rebuild that survives flushes and merges of the range that it has covered.
It would also verify the tree against a digest, and no longer against the entries.

## Checkpoints

| Change | Before; after | Method |
|---|---|---|
| The flush loads the frames of 32 keys together, and filters the dirty keys without a branch | 1.41, 1.46, 1.50, 1.45; 1.40, 1.27, 1.38, 1.35 s | The checkpoint thread's time for 190,000 writes, in two processes at once |
| The checkpoint thread collects the dead frames in bit sets, so the loop no longer visits each flushed key | 27, 22, 23, 25, 25, 18; 25, 16, 27, 15, 27, 16 ms | The loop's whole time during such a checkpoint, with its ticks, under the profiler |

The second gain is within that noise. In the profile, the end of a checkpoint now takes about 3 ms, and its start 5 ms, mostly for copies of the trees.
The rise of the fault's p99.9 is still undiagnosed, because this machine's own pauses were longer.
