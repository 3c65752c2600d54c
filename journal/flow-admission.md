# Priorities and fair shares by flow

## Problem

Nothing limited one hash tag or key. A flooded tag saturated its replicas, which were then cooled down, so the excess became hints on other nodes. In a shared client it also failed other vehicles' writes.
Read-modify-writes of one key collapsed: more latency gave more siblings, and so larger reads. A backlog had no way to yield to live reports.

## Design

`FlowAdmission` gives each flow a window that follows the queueing delay of its own requests. A flow's identity is a priority and an owner, which is a tag, a key or a node today.
The Java client, the proxy and the coordinator use the same class. The [reference](../weir-server/README.md#flows) has the limits.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who refuses | Whoever sends the copies, before any is sent | Each replica by itself. One of three would store the write, so the refusal would be false, and repair would copy it. |
| What is limited | The bytes in flight, which need no estimate of the capacity | A rate per tag, which suits only one kind of hardware and value |
| The signal | The lowest latency of 50 ms, above the lowest ever | The mean. On 120 machines it is 17 ms without any overload, so a low priority would get nothing. |
| Fairness | A light flow never fills the least window, and heavy ones shrink | A queue per flow in front of a shared limit, which protects no other client |
| Low priority | A smaller delay and window, with one flow per node | A class of the background scheduler. A frame that waits there outlives its write times, and needs its own connection. |
| A starved or lagging replica | It counts as a long delay for low priority | Ignoring it: a backlog would run at the speed of the other two, and it would never catch up. |

A read weighs as much as the key's last result. More siblings thus allow fewer concurrent reads, which reverses the feedback of a contended key.

## Measurements

Four nodes of 2 cores took the fleet's 13,333 writes/s from one client, on an idle 32-core machine. The builds alternated, three runs each of 6 to 7 s per case. The generator checks no values.
Without a flood, the live p99 was 4, 5 and 5 ms before, and 4, 6 and 7 ms after.

| Added load | | Live write p99, ms | Its own goodput per second | Hints per second |
|---|---|---|---|---|
| 4,000 read-modify-writes/s of one key | Before | 43, 45, 39 | 393, 466, 591 | 251, 259, 118 |
| | After | 18, 37, 13 | 919, 619, 566 | 61, 100, 16 |
| 150,000 writes/s to one tag, from another client | Before | 47, 30, 39 | 124,000, 132,000, 146,000 | 3,357, 6,446, 10,179 |
| | After | 27, 29, 30 | 135,000, 134,000, 144,000 | 2,030, 706, 435 |
| 120,000 writes/s to one tag, from the same client | Before | 73, 63, 176 | 118,000 each | 2,446, 303, 5,324 |
| | After | 52, 80, 63 | 118,000, 104,000, 120,000 | 988, 3,905, 3,992 |
| 150,000 writes/s of low priority | After | 12, 13, 13 | 123,000, 136,000, 135,000 | 0, 0, 21 |

One run before the change failed 0.3% of the live writes beside a tag in the same client. None failed after it. The floods were only just above the capacity, and the low priority has no valid control, because the generator was the limit without the option.

The remaining hints were presumably those of late quorums. A write that has waited in its flow now sends none, **which was not measured**.

## What failed

- **Refusing on the client's event loop.** On a busy host, a flood through the fleet's own client saturated that loop, and 13% of the live writes failed. A flow that is refusing now fails its calls on the caller's thread, before they are compressed.
- **A low priority on a host with 49% steal time** got 350 writes/s, although the nodes' loops ran for a quarter of the time. Its generator was saturated too. Steal time looks like a queue, and a flow takes about 25 s to accept a delay as the cluster's own.

## Range reads

A range read that waited 300 ms in the node's queue counted as stalled, and freed its slot in its connection's window. The connection then submitted another, which lengthened the queue. That was found by reading the code.
While any read waits, each ordered connection now runs one. Twenty pipelines of 1,000 reads took 3.3 to 3.7 s, against 3.5 to 3.8 s. **Neither build refused a read on that machine,** so only a unit test shows the change. The proxy still forwards 16 per connection.

## Not built

- The windows of pipelines (`WriteWindows`), the client's `Backlog` and the coordinator's `Admission` remain. The first could become a flow per connection.
- Floods of `KV.MGET` or of many connections ([CL-17](bugs/CL-17.md), [TI-5](bugs/TI-5.md)) spread over many keys, so no flow limits them.
- Twenty clients that flood one tag each keep the least window, which together is about 2,500 writes.
