# Overload in the Java client

## Problem

In 0.4.1 an overloaded client moved its requests to coordinators, which cost the nodes more. An overload could so outlast its cause, and a slow replica made it worse. Six rules could make that move:

| Rule of 0.4.1 | Now |
|---|---|
| A send queue has overflowed in the last second. | The operation waits, or is shed. |
| A late timer or a slow link lowers the share of direct requests, by two controllers. | Deleted. Only the flush interval adapts. |
| Too many fallbacks suspend all direct requests for 5 s. | Deleted |
| A direct attempt is hedged to a coordinator after 6 times the average latency. | Only a node that has answered nothing for 250 ms is given up. |
| A replica that is silent for 45 ms is skipped, and its copies are abandoned. | Its socket holds the copies for 250 ms. |
| Any `OVERLOADED` stops a node's direct requests for 400 ms. | Only a refusal for another reason than load does. |

[Earlier attempts to stay direct](client-stalls.md#failed-staying-direct-in-a-sustained-overload) failed. They removed only the first rule, and the slowest replica's copies were then forwarded and hinted.

## Design

**Load never selects a coordinator.** `DirectRouter` decides from one `ReplicaState` per replica, and counts a `CoordinationReason` for each exception. [The client's reference](../weir-client/README.md#direct-requests) has the rules.

| Question | Choice | Rejected, by reasoning unless a figure follows |
|---|---|---|
| Where an operation waits | In a queue per replica group, served in turns | At one connection, where a flooded partition fills the queue of all others. A queue per slot would be fairer, but a uniform overload then has thousands to scan. |
| Who sets the pace | The two fastest replicas. The third gets its copies until it is 250 ms behind. | All three: one slow node limits its partitions. No copy without room: an overload then stores most writes twice, and repair never catches up. |
| The copy of a replica that is only behind | Left to its pull. The client lists it as a recipient, so the primary does not forward. | Forwarding and hints, which add load to an overload |
| A write whose two replicas are late | Every write names a fallback, for 12 bytes, and sends it the copy when late. | The second attempt of 0.4.1, which took another round trip and repeated the write on the replica |
| What to shed | The oldest, by a limit that falls while the queue sheds | Last in, first out, which starves a closed loop. See also below. |
| Reads | They hold room until their reply, in the same window. | A third window, and the separate rule for a backlogged replica |
| A refusal for load | The same path again, twice at most | A budget: after a pause of 600 ms it failed about 900 writes whose times had only aged in the sockets. |

Priorities and quotas fit this structure: they are further queues of a group, and weights in `Backlog.sendOperations`. Coordinated operations still wait in their connection's `SendQueue`, with its own overflow rule. Moving their first attempts into the backlog would delete that.

## Measurements

All runs are on 8 cores of a busy host, with data on tmpfs, Zipf keys, JSON values and a tenth as many reads. **Each figure is one run.** "Before" is 11557f8f and "after" 90aae8c0, which differ only in this change. Neither compresses.

| 3 nodes, overwrites | Before: accepted/s; direct requests/s; µs per write | After |
|---|---|---|
| 50,000/s offered | 50,000; 55,000; 44 | 50,000; 55,000; 39 |
| 150,000/s | 68,400; 10,700; 46, and 1,146 unknown outcomes | 150,700; 165,700; 23 |
| 300,000/s | 68,000; 5,000; 49 | 145,900; 175,200; 23, and no unknown outcome |

An overload now raises the throughput per core, because frames grow. Both builds had a p99 under 6 ms within 2 s after the overload.

In a later pair of runs, 0.4.1 accepted 58,000 and 62,600 writes/s at those two rates, and e4adbe1e 70,700 and 93,400. The latter's generator was saturated at the higher rate, and then had 4,933 unknown outcomes and a slowest result of 2.03 s from its scheduled send.
Most of the fall from 90aae8c0 is [compression](value-compression.md), which saves nothing on loopback. In a profiled pair at 150,000/s they accepted 133,500 and 97,300. Decompressing took 26% of a node's loop, and the client's I/O threads needed 12.3 µs per write against 8.7.

| 4 nodes at 13,300 writes/s | Before: write p99; slowest; batch read p99, ms; hints/s | After |
|---|---|---|
| Two are stopped for 50 ms of 100 | 39; 150; 80; 1,990 | 41; 67; 54; 485 |
| Two for 75 ms of 100 | 60; 291; 138; 5,376 | 43; 99; 89; 2,461 |
| All for 30 ms of 40 | 43; 71; 60; 24 | 43; 72; 60; 33 |

On another host, 0.4.1 had a write p99 of 213 ms in the second case, and failed a tenth of the writes in the third. Frames and batched storage had already removed most of that, by leaving the nodes more slack.

With four nodes stopped for up to 200 ms at a time, `resends_pile_up_on_throttled_nodes.py` had 12 resends in 60,000 writes, where [TI-6](bugs/TI-6.md) recorded 6,788.

One of 4 nodes was down for 10 s at 52,000 writes/s. The nodes shared 6 cores and had no ahead-of-time cache, so their compilers took 1 to 1.5 cores during the outage.

| Build | p99 of accepted writes, ms: down; first 15 s back; next 15 s | Failed writes | Direct requests/s in the first 15 s back |
|---|---|---|---|
| 0.4.1, with 0 to 17% steal time | 235; 1,431; 688 | 357,000 | 5,500 |
| Before | 1,177; 1,121; 224 | 405,000 | 5,500 |
| After | 84; 98; 108 | 0 | 56,700 |
| e4adbe1e, with compression and the new replication | 331; 624; 119 | 2,100 | 56,700 |
| The same, with 2 to 10% steal time | 968; 1,068; 224 | 143,000 | 47,900 |

A first run of "after" is left out, because other processes took up to 70% of the cores. Only the fourth row converged within the 30 s that were observed, after 29 s.
The collapse to coordinators is gone, but the target of 40 ms is missed. The cores were saturated in the last two rows, and in the outage itself both were worse than 0.4.1, which I did not explain.
While a node of four is down, spare copies are a quarter of the others' work, and they are sent even while writes are shed. Leaving them out under overload is the next thing to try. It may lengthen convergence.

## What failed

- **A limit that fell at once.** At first one expired operation cut its queue's limit from 950 to 100 ms. A pause of 600 ms at 40,000 writes/s then shed 21,500 writes. With a limit that falls by 200 ms per second, 911 failed, which led to the removal of the budget.
- **A backlog without a size limit.** Beside busy processes and at 200,000 writes/s, results took up to 4.4 s. The likely cause is a tick that failed a huge queue while callers kept adding ([TI-17](bugs/TI-17.md)). After a pause of 2 s of all nodes, the slowest result now takes 1.92 s.
- **No last resort.** The first version gave up only on silent nodes, so a stalled disk cost a second. The test is now whether a node answers any direct request.
- **Giving up on any paused node.** With all nodes throttled on a saturated host, 30% of the writes went to coordinators that were paused too. That now needs a healthy coordinator, or a wait of a quarter of the timeout.
- **One window for both kinds of request.** A flood of coordinated writes would have kept it closed to direct ones.

## Costs and limits

- When a client loses half of the nodes, it notices after 250 ms instead of 45. The write p99 of that second was 444 ms against 213 with 0.4.1, and 256 writes had an unknown outcome against 55.
- A client whose link cannot carry three copies sheds, where it used coordinators. Compressed, three copies are smaller than one plain value. Random values need `directRequests(false)`.
- Load can still select coordinators indirectly. With other processes taking 70% of the cores and four times the capacity offered, 2,400 to 4,700 operations per second went there as `STALLED`. I did not separate nodes that reported a slow disk from silent ones.
- Floods of `KV.MGET` or of costly keys ([CL-17](bugs/CL-17.md)) and of stock pipelines ([TI-5](bugs/TI-5.md)) need admission in the nodes, and are unchanged.

## The tail

**Batch reads** do not wait for the slowest node, but for the second replica of their slowest key, so the p99 of 20 keys is about the p99.95 of one. `weir bench` on six nodes had a read p99 of 12 ms while one node was stopped half of the time, against 13 ms before the stops and 18 ms with 0.4.1.
With two such nodes, which share partitions, it had 63 ms against 68. That is the length of their pauses, and no quorum read can be shorter. A paused replica now keeps getting reads, and two that disagree stop waiting for a late third. The effect on 120 machines is not measured.

**After a network partition heals,** I could not reproduce a write p99 of 1 s. Six nodes in their own network namespaces took 10,000 or 12,000 writes/s, and were split in half for 15 s.

| Worst second's write p99 after healing, ms | 0.4.1 | With this change |
|---|---|---|
| The client reaches all nodes. | 98 | 43 |
| It reaches one side. | 49 | 45 |
| It reaches all, and uses coordinators. | 224 | 167 |

In the last row, batch reads had a p99 of about 800 ms after healing with both. Peers redial after up to 500 ms, and a coordinator waits a second for a silent replica, which would fit. That was not traced.

**The flush interval** is unchanged. On 120 machines the path was [limited by packets](flush-policy.md), which one machine cannot imitate. Frames and compression cut its bytes to less than a third, and the interval follows the path's delay, so it may fall by itself.
A client of 120 nodes still needs 120 packets per interval. `Slots.getShardIndex` and [the manual](../docs/java-client.md#sharding-gateways) now give users the remedy.
