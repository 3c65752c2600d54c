# TI-1: A node that is cooled as far behind falls further behind

Status: fixed

**Found by.** The independent liveness tester (a model).

**How it showed.** After an 18 s disk fault at 35,000 new keys/s, the backlog grew from 564,000 to 1,401,000 keys in 60 s, while the node was mostly idle.

**Cause.** A node that lacked 100,000 keys got no client writes, so each new write joined its backlog. Nothing bounded that when clients wrote faster than it pulled.

**Fix.** The cool-down is removed. Invariant: a healthy node gets every new write, so its backlog cannot grow. `cool_down.far_behind_keys` now only lifts the rate limit.
A cool-down with a time limit was not built: the tester's six controls without any cool-down all shrank the backlog, and the best earlier gain of the cool-down was 39 s against 42 s on 12 nodes.

**Tests.** `FarBehindTest.getsClientWritesWhileItPullsItsBacklog` failed before the fix. It replaces the test that asserted the cool-down. The script is `far_behind_node_never_catches_up.py`.

**Cost.** A returning node spends about twice the CPU time on each new write that it formerly pulled in a page. The heartbeat keeps an unused byte for release 0.2.0.

## Can catch-up now starve writes?

`bin/weir demo` once accepted only 89.7% of its writes after healing and missed promise 5, and the time-limit reviewer (a model) saw a higher p99 than on 0.2.0. Both were on a busy host.
No starvation showed on 8 reserved cores, but the p99 is higher. The disk was shared with other work, which at times raised a p99 to over 100 ms without any fault.

| Case | Build | Accepted | Write p99 ms | Converged after |
|---|---|---|---|---|
| Six 1-core nodes at 35,000 writes/s. One lacks 310,000 keys, and a busy loop starts on every core. One run each. | 0.2.0 | 100% | 31 | 55.3 s |
| | Fixed | 100% | 58 | 34.6 s |
| The same without a backlog | Fixed | 99.999% | 24 | |
| Four nodes with 15 ms syncs. One returns far behind while another's disk becomes 20 times slower. Alternating runs. | 0.2.0 | 100% | 42, 47, 45 | |
| | Fixed | 100% | 49, 62, 48 | |

In the last case the p99 already differed before the node returned: 38 to 40 ms against 43 to 48.

In the demo's log, catch-up had run for 14 s at the full write rate. All seven nodes and the client's own event loop then stalled together for 5 s, about when a full build started on the same cores.
That points to the host. The stall was not reproduced.
