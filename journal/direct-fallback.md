# A fallback for direct writes

## Problem

With one slow disk, a quarter of the keys of 12 nodes need both other replicas, so every pause of those two reached the p99. With a second node down, 6% of the keys had one replica, and
went to a coordinator that waited for the slow disk before it answered `HINTED`. The primary already forwarded a spare copy to a fallback, but the client could not count it.

## Options

| Option | Assessment |
|---|---|
| Hedge sooner to a coordinator | Reasoned only. It takes the hedge delay plus two round trips, and adds the costliest requests when nodes are short of CPU time. |
| A second reply from the primary, once its spare copy is durable | Reasoned only. It does not help when the primary pauses. |
| Fallbacks in `CLUSTER SLOTTABLE` | The released client parses that table. Any active member can hold a hint, so the client picks a peer of the replicas. Superseded by [bounded holders](bounded-holders.md#direct-writes). |
| **The client sends the spare copy, and counts it once the second replica is late** | Chosen. It is two of three again, in one round trip, and no server forwards. |

A removed fallback may not know of its removal, and the client has no view. So the header names the fallback, and the replica's vote approves it if the replica's
view has it as an active member on another host. A single replica suffices only if another one reports a slow disk. Otherwise the client may be the one that is cut off.

The first version also used a fallback beside three voters, if one was late or cooling. In a burst, 14% more bytes then went to saturated nodes, and a healthy cluster gave `HINTED`. That was removed.

## Spare copies need no offer

A fallback offered each spare copy to the two replicas that had been sent the write. In a burst, those offers and their lookups were about 12% of a server loop's profile, and
they cannot free a hint while the third replica is out. They are now left to the scan, which also starts if one of those two fails.

## Measurements

[client-congestion.md](client-congestion.md#results) has the method and all runs. The first run with the fallback had a write p99 of 22 ms with a node down and 18 ms after its start, on the generator that has the keys of both
affected nodes. It had 53 and 51 ms with 0.1.0. The earlier direct path was measured on 4 cores only for the other generator, at 31 to 78 and 27 to 41. In the last run with two 4-core generators, the worst partition's p99 outside the burst was 23 to 39 ms,
against 56 to 88 in 0.1.0.

The price is `HINTED` answers: 0.2 to 0.6% of the writes with the slow disk alone, and 8 to 11% in the burst.

The read p99 was 18 to 19 ms with the slow disk and 29 to 32 with a node down too, which is above that of writes. The generator times 20 keys as one read, and a key with several writers needs a coordinator if the slow replica is behind.

Leaving out the offers changed no latency beyond the noise. `HandoffTest` shows the saving: 200 confirmations for 100 spare copies became none.

## Two starved replicas

While three replicas stored copies, a write had no fallback. If two then stalled, it went to a coordinator, which waits 200 ms for replicas that it has not cooled.

| Option | Assessment |
|---|---|
| Name a fallback in every header, and send its copy only when the quorum is late | Reasoned only. It saves a round trip, but every write pays for the selection and depends on a fourth clock. |
| **Repeat the write on the replica that has voted, with a fallback** | Chosen. It is an ordinary attempt with one replica, so the nodes need no change. |

The retry starts in place of the hedge, or when the two replicas fall silent. It replaces the first attempt, whose late votes still count. As a second active attempt, its failure would have left the write without a hedge.
New writes use the fallback at once while the two are 250 ms behind, or have been silent for less than a second. After that second the client may be the one that is cut off, so it asks a coordinator.

`ClientDirectTest.fallbackCompletesAWriteWhileTwoStoringReplicasAreStarved` fails without it. The gain on real nodes was not measured by itself.
