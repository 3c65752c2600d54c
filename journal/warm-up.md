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

## Gain

`benchmarks/run cold-start` at `24d8830b`, on an otherwise idle 32-core EPYC guest. The first two rows alternated. The generator without warm-up is that of `c43f1296`.

| Warm-up of | Write p99 of the first 15 s, ms | Steal time, % | Server CPU per write, µs |
|---|---|---|---|
| Neither | 328, 889, 877 | 0.1, 1.2, 10 | 290, 365, 337 |
| **Nodes and generator** | **42, 92, 35** | 8.1, 1.6, 0.3 | 434, 397, 335 |
| Nodes alone | 99 | 2.2 | 238 |
| Generator and its client alone | 309 | 0.3 | 268 |
| Both, without the ahead-of-time cache | 47 | 2.6 | 446 |

The target was met in two of three runs. The load always arrived before the warm-up had ended, and the first second's p99 was still 113 to 223 ms.

Other targets are missed, each in one run with `--duration-factor 0.4`. The triple fault's healing had a p99 of 20 ms. The p99 of single seconds was 13 to 95 ms with a zone down,
and 16 to 91 ms after its return. That run had much steal time, and was stopped before its checks ended.

## Cost

- The peak resident memory rises by 75 MiB. On the slow guest, the warm-up took 32 to 37 s, and a cluster formed in 13 s instead of 7.
- **An interrupted warm-up prolongs the slow period.** Above, seconds 3 to 14 had a p99 of 5 to 53 ms, against 5 to 10 ms in the best run without it.
  On the slow guest, 99.5 and 97.7% of the writes were accepted instead of 92.4%, but the p99 stayed above 100 ms for 13 s instead of 7. A second peak there coincided with the synthetic nodes' shutdown.
- A completed warm-up on that guest gave 100% and a p99 of 120 ms, against 94%. In the next 25 s, a write cost 188 µs against 262, at a p99 of 64 ms against 48.
- The client's classes enter the profiles of shared Netty code. The effect on a warm node's peak rate was not measured.

## What failed

All on the slow guest, without the cache.

- **An open loop of 4,000 synthetic writes/s starved the compilers.** The synthetic event loops took 1.1 of 2 cores and the compilers 0.5. After 21 s of that, the cluster accepted
  91.5% of its first 12 s. The load is now one batch at a time, with a pause.
- **A warm-up that is cut short gains little.** With batches of 32, 18 s gave 78% accepted, with a new generator. With a warm generator, 28 s gave 99.998% and a p99 of 63 ms, and none gave 68%.
  A batch took 40 to 60 ms there, so it now has 96 writes.
- Ephemeral ports on 127.0.0.1 were taken before a synthetic node bound them, probably by outgoing connections. The nodes now use 127.0.0.2, and test the ports on that address.
  A system without that address gets no warm-up.
- On cold nodes, the client sent 461 of 132,000 requests directly, and the rest to coordinators, which cost the nodes more. Which of its rules causes that is undiagnosed.
