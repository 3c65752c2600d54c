# Health answers

**Problem.** Each answer had its own rule, and none looked at a quorum ([CL-43](bugs/CL-43.md), [CL-44](bugs/CL-44.md)).

**Decision.** `ReadinessMonitor` computes one `Readiness`, from which `/readyz`, `CLUSTER INFO`, `INFO` and `PING` derive. The evidence is a write or a probe that a node reported durable.
A healthy cluster already probes idle peers every 2 s, so it sends nothing more. A node whose replication peers give no quorum probes up to 16 further members per 100 ms, because it gets no writes once a balancer avoids it.

These options were rejected by reasoning, not by measurement:

| Option | Why not |
|---|---|
| Fail if any slot lacks a read quorum, as Redis does | Two dead nodes of 120 would take every node out of the balancer, although all plain writes succeed. `cluster_slots_pfail` has that count instead. |
| Use the cool-down state | An untracked node counts as healthy, which is no evidence. A slow node counts as unusable, although it stores writes. |
| Use heartbeats | They show no sync, and only replication peers send them. |
| Fail `PING` without a quorum | Libraries validate connections with it, so `STALE` reads would end too. Scripts also wait for `PONG` before `cluster init`. |

**One exception.** The Java client of 0.3.0 closes a connection whose handshake shows `cluster_state:fail`, and would lose its `STALE` reads. A connection that asks for routing notices, as only the Java client does, gets `ok` from any node with a ring, and then the notice.

**Results.** Three processes on loopback, one run each. HAProxy checked every second.

| Case | 0.3.0 | Now |
|---|---|---|
| Two nodes killed | `ok` after 30 s | `fail` within 3.7 s |
| Two nodes paused | `ok` after 6 s | `fail` after 3.8 s |
| HAProxy's Redis check in that pause | Stays up | Down, and up again after the pause |
| HAProxy's `option httpchk /readyz` | Always down, with 405 | The same as the Redis check |
| One node killed | `ok` | `ok` for all 30 s |

**Not covered.** A ready node can still refuse a particular write, as under overload. An isolated node lists its silent peers as online in `CLUSTER NODES` and `SHARDS`, so that clients use them ([CL-10](bugs/CL-10.md)).
