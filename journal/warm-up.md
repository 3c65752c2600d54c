# Warm-up of nodes and clients

## Problem

The write p99 of a new cluster's first 15 s was 340 to 461 ms, against a target of 50 ms. The [ahead-of-time cache](aot-cache.md) holds classes and profiles but no code,
so the first requests run in the interpreter while the compilers take one of two cores.

The causes were separated with a generator process that outlives its cluster. Six 2-core nodes took 20,000 writes/s on a guest with 12 to 21% steal time,
where a write cost 3 times its usual CPU time. Each row is one run of 6 to 12 s.

| Nodes | Generator | Accepted | p99 of the first second, ms | Largest send lag, ms |
|---|---|---|---|---|
| Cold, with the cache | Cold | 94.1% | 954 | 122 |
| Cold, with the cache | Warm | 89.9% | 922 | 24 |
| Warm | Cold | 100% | 623 | 306 |
| Warm | Warm | 100% in the first 3 s, but for one write | 139 | 41 |

Either cold side alone misses the target.

## Options

| Option | Assessment |
|---|---|
| Warm up before the ports open | The compilers need 8 to 13 s per node ([aot-cache.md](aot-cache.md)). A restart has 5 s, and the node may be needed for a quorum. Not built. |
| Drive one store with hand-encoded requests | It misses the peer, coordinator, hint and repair code, and repeats the client's protocol. Not built. |
| **Run a synthetic cluster in the node's process, only while the node is idle** | Chosen. It delays no start, and uses the real server and the real client. |
| Warm up the client in `build()` | Every short program would pay seconds. Not built. |
| Warm up the client against the cluster | Its writes would be visible. |
| **Warm up an idle client against stubs on in-JVM channels** | Chosen. |

The synthetic cluster has four nodes, of which one stops and returns. Its threads share a thread group, which mutes their log and keeps their exceptions from the real node.
The load generator also warms up its own code, if `--start-at` leaves it the time, because its lag counts as latency.

A node that restarts under load gets no synthetic load. As one of three replicas it delays no direct write, and warms up on those. As a coordinator it would,
so the Java client returns its slots over 15 s. That change has a unit test, and **no measurement of its own**. Stock clients, repair and hint offers are not admitted gradually.

## What failed

All on the slow guest, without the cache.

- **An open loop of 4,000 synthetic writes/s starved the compilers.** The synthetic event loops took 1.1 of 2 cores and the compilers 0.5. After 21 s of that, the cluster accepted
  91.5% of its first 12 s. The load is now one batch at a time, with a pause.
- **A warm-up that is cut short gains little.** With batches of 32, 18 s gave 78% accepted, with a new generator. With a warm generator, 28 s gave 99.998% and a p99 of 63 ms, and none gave 68%.
  A batch took 40 to 60 ms there, so it now has 96 writes.
- Ephemeral ports on 127.0.0.1 were taken before a synthetic node bound them, probably by outgoing connections. The nodes now use 127.0.0.2, and test the ports on that address.
  A system without that address gets no warm-up.
- On cold nodes, the client sent 461 of 132,000 requests directly, and the rest to coordinators, which cost the nodes more. Which of its rules causes that is undiagnosed.
