# Checks before a membership change

`node remove` accepted a scale-in that could not fit, and `node add` a disk below its share. Both stalled with advice that did not help. One `node add` took zones of 4+1+1 to 5+1+1, which put two replicas of every partition in one zone, and the status stayed `HEALTHY`.

The leader now solves the placement first, and judges the goal. All commands pass one function, `changeMemberList`.

## Disk space

The automatic restoration stops at 80%. That rule alone refuses the change that a full cluster needs most: a tenth node for nine that are 95% full would get 86%.
A target may therefore get as full as the fullest node that has its partitions now. A new node's own files are not added, since the holders' bytes include the same reserve and spare segments.

The leader calls only the affected nodes, for 0.7 s. The poll of all members does not reach unjoined nodes. A target that does not answer gets a warning, not a refusal.

| Case, on real volumes | Estimate | Before | Now |
|---|---|---|---|
| 4 nodes to 3, at 70% of 1,500 MiB | 1,390 MiB | Stalled at 9 of 24 moves | Refused |
| The same at 45% | | Finished | Finished |
| A 300 MiB node beside three with 480 MiB of values | 475 MiB, where the values need 360 | Stalled at 13 of 24 moves | Refused |

The last estimate is a third too high, because it counts the large disks' reserves as data. That error is a few hundred MiB at any size, and `--accept-risk` overrides it.

`--force` could not be the override: on `node remove` it bans a live node at once.

## A busy node

The leader gave a node 0.7 s to answer. On saturated CPUs, `node remove` then recommended `--force`, and `node replace` forced the removal by itself. The leader cannot wait much longer, because the sender repeats a command after 4 s.
So the sender waits up to 5 s and passes on who answered. A node is silent only if both missed it.

## Hot keys

One sample stands for up to 0.4% of a window's requests, so uniform reads showed keys at 58 to 75 reads a second. A key now needs 1% of the node's reads or writes. A minimum number of samples would not do, because early samples weigh 1 and late ones hundreds.

## Tripling a cluster on too few cores

Adding 6 nodes to 3 failed 108 of 24,002 writes in 0.4.1, when all 9 shared 4 cores and had the small footprint. This is **not fixed**. On 4 reserved cores, three runs of the change failed 1 of 24,003, 1 of 16,014 and 0 of 16,006 writes, with a p99 of 320 to 700 ms.
Both failures were hedged writes with a context, whose outcome is unknown once one attempt has replaced the other.

The four cores were saturated. The six new event loops took 1.4 to 1.7 cores and their compilers 0.4 to 0.7, because the small footprint skips the warm-up. The three old loops rose from 0.65 to between 0.7 and 1.0 cores.
A profile of a new loop was flat: its largest single cost was Jackson, with 15%.

The guess was that 48 concurrent transfers overload 3 sources, since the planner limits only the targets. Lower limits did not confirm it. These runs had 16,000 writes each, side by side on cores that other work also used:

| `transfer.concurrency_per_node` | Failed writes | p99, ms |
|---|---|---|
| 8, the default | 0, 28, 0 | 623, 1,012, 918 |
| 4 | 2, 4, 0 | 1,155, 995, 823 |
| 2 | 1, 1, 2 | 860, 762, 983 |

The planner is unchanged. The next measurement is the same change with 2 cores for each node and the warm-up, as the manual requires.
