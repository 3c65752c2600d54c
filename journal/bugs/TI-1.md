# TI-1: A node that is cooled as far behind falls further behind

Status: fixed

**Found by.** The independent liveness tester (a model).

**How it showed.** After an 18 s disk fault at 35,000 new keys/s, the backlog grew from 564,000 to 1,401,000 keys in 60 s, while the node was mostly idle.

**Cause.** A node that lacked 100,000 keys got no client writes, so each new write joined its backlog. Nothing bounded that when clients wrote faster than it pulled.

**Fix.** The cool-down is removed. Invariant: a healthy node gets every new write, so its backlog cannot grow. `cool_down.far_behind_keys` now only lifts the rate limit.
A cool-down with a time limit was not built: the tester's six controls without any cool-down all shrank the backlog, and the best earlier gain of the cool-down was 39 s against 42 s on 12 nodes.

**Tests.** `FarBehindTest.getsClientWritesWhileItPullsItsBacklog` failed before the fix. It replaces the test that asserted the cool-down. The script is `far_behind_node_never_catches_up.py`.

**Cost.** A returning node spends about twice the CPU time on each new write that it formerly pulled in a page. The heartbeat keeps an unused byte for release 0.2.0.
