# Overload and promise 5

## Problem

A write must get a reply or an explicit error within 2 s. Earlier runs saw 2.07 s and 3.9 s through the Java client, 3.6 s
for a RESP pipeline without a quorum, and timers 3.3 s late (that one was fixed by [input scheduling](network-batching.md#overload)).
Goodput at 10 times the peak had not been measured. [Workloads](runs/workloads.md) has the rig and the final figures.

## Where the queue was

The first run at about 10 times the peak, on 3 nodes of 1 core, had a slowest reply of 2.5 s. The nodes were not the cause. A
request passed through 16 MiB of Netty's queue, two socket buffers and 8 MiB of read-ahead, for each connection. Requests
lived long enough to be promoted, the generator spent 8.8 of 15 s in GC, and its timeout fired late. 135,948 writes ended
as `UNAVAILABLE`, with an unknown outcome.

| Option | Status |
|---|---|
| Smaller fixed buffers | Reasoned only. A size that suits a cold node at 2,000 writes/s throttles a warm one at 100,000. |
| A deadline in each request | Reasoned only. The node would skip dead requests, but still read and parse all ten shares. |
| A window of unanswered requests, sized by latency | Reasoned only. Slow disks, or one partition without a quorum, would fill it and refuse healthy keys. |
| **A window of unread bytes, sized by what the node served in 50 ms** | Chosen. Any reply, also to a `PING`, shows how far the node has read. |

Behind the window is a queue of 16 MiB, which shrinks to one window once it has overflowed. A short queue alone would
refuse bursts and the first second of a cold node; a long one alone keeps every request for a second.

In alternating runs, the old build had slowest replies of 2.6 and 3.0 s and missed writes for 2 to 3 s after the overload; the new one had 1.1 to 1.3 s.

The first version refused whenever one replica was full and the best other one was silent for 45 ms. It reported that as
`UNAVAILABLE`, for 115,263 writes in one run. I first suspected the peer windows; the nodes' metrics showed no such error.

The same change ended the misses of a cold 2-core cluster, from 960 writes to 0: they had been shed after 250 ms in the
node's read-ahead, and now wait in the client. That limit is now 500 ms; the two were not measured apart. A synthetic
warm-up at start was not built, because it would delay a restart.

## Review of the deadline renewal

An ordered connection does not charge a command for time behind commands that succeed. Reading that code found four ways
past 2 s. The 3.6 s run did not record enough to tell which applied, if any. The first two are covered by unit tests only.

| Case | Cause | Fix |
|---|---|---|
| `KV.PUT` and `GET` alternate on a key without a quorum, or a large `KV.MGET` has such keys, while other keys succeed | The other keys renewed the deadline, so each link of the chain got 1.5 s | An `UNAVAILABLE` ends renewal for all earlier commands |
| Some keys of a long pipeline have no quorum | A stall required that nothing succeeded | A first command 4 times slower than the others is a stall too |
| More than 16,384 commands without a quorum | Reading stopped, and each batch took one more deadline | Reading goes on; the refusals are counted, not queued |
| Many connections wait for the CPU | The wait was not charged | It is charged, and after 750 ms the command is shed |

Commands that were still in the socket when a stall was detected got a whole deadline, which explains the 1.97 s. They
are now charged the 300 ms of the detection.

| Two of three nodes frozen; time to the last error | Before | After |
|---|---|---|
| 2,000 writes of 1 KB | 1.96 s | 1.55 s |
| 60,000 writes of 1 B | 4.90 s | 1.70 s |
| 60,000 writes of 1 KB | 5.30 s | 1.91 s |

## Floods of plain RESP pipelines

| Connections × pipeline | No shedding | Shedding, charged to the turn | Shedding a whole read-ahead in one turn (chosen) |
|---|---|---|---|
| 9,000 × 32 | 56,620/s, 5.7 s | 35,251/s, 1.7 s | 32,894/s, 1.6 s |
| 1,000 × 256, the node's first burst | 58,659/s, 9.7 s | 46,520/s, 6.2 s | 37,954/s, 5.3 s |
| 1,000 × 256, later | | | 36,460/s, 1.3 s |

Bounded latency costs goodput here, because these clients retry at once. The promise was put first.

Two misses remained: a node's first burst, and 2,000 × 512. Both first guesses were right, and both first experiments said otherwise.

- Slow accepts. Setting 256 accepts per pass changed nothing, so the next guess was the compilation of the shedding path, which was
  wrong. Netty 4.2's epoll transport accepts again only if "bytes read" equals "bytes attempted", and passes the new file descriptor
  and 1. So it accepted one connection per pass at any setting. An idle, warm node keeps up with the client's connects, and hides it.
- A new timestamp for each read of 4 KiB. The first attempt to carry the time forward changed nothing; why is not known. The time now
  passes from one chunk to the next when the first is parsed, if its read was full or it ends inside a request.

The steps, with the new `benchmarks/flood`; one run each, slowest reply in seconds:

| Build | 1,000 × 256, first burst | 2,000 × 512 | 9,000 × 32 | 1,000 × 256 of 1 KB |
|---|---|---|---|---|
| Before | 4.96 | 7.83 | 1.54 | |
| Skip without parsing, copy refusals in blocks, shed from the timer and not only in a turn, carry the time forward at each read | 5.12 | 3.59 | 0.96 | 1.96 |
| 128 accepts per pass | 1.25 (2,000 × 512, cold) | 1.16 | 0.96 | 2.17 |
| Carry the time forward at the parse, also after a shed chunk | | 0.99, 1.06 | 0.98 | 1.01, 1.49 (cold) |

The parts of the second row were not timed apart. In the profiles, `RequestDecoder` took 22% of the loop at 0.7 million refusals/s
before. The skipper took 9% at 1.2 million, and 4 to 6% once its position was a local variable. With this generator the old build
accepted 49,000 to 96,000 writes/s in one run, so the gain is latency: the node refuses 1.8 times as much at about the same goodput.

| Further option | Status |
|---|---|
| Shed after 1,000 ms, with turns of 512 arguments | 68 and 75% of the peak at 2,000 × 512, against 68 and 72%; 80 against 62% at 9,000 × 32, in one run each. The 1 KB row took 2.09 s against 1.01, and a command that runs has 250 ms less of its deadline. Rejected. |
| Stop serving at 750 ms, but delay the error to 1.4 s | Reasoned only. It would cut the refusals' share of the loop from about 22 to 13%, still short of the target, and leave no margin for a cold node. |
| Shed a backlog inside the socket's read handler | Built, and replaced unmeasured: endless pipelines on 1,000 connections could make one pass read 1 GB. Shedding now gets half of the loop at most. |
| Hold the turns while admission is full | Not built. The shed counter matched the client's refusals, so admission refused next to nothing. |
| A refusal of 26 bytes instead of 52 | Kept. The expected 3% is below the noise. |

Freezing the other two nodes during 200 × 1,000 gave an error after 2.04 s: a command waited several turns, and its connection's
successes renewed its deadline. On a contended node a wait over 300 ms now counts, which gave 1.65 to 1.79 s.

Without overload, three alternating pairs showed no difference beyond the noise. The Java client's closed loop of 1 KB took 35.3, 34.6 and
41.7 µs of server CPU per write before, and 31.5, 35.7 and 46.3 after. At 50 × 32 the loop took 10.7, 13.5 and 10.2 µs, and then 8.6, 11.7
and 12.2. One run of the Java client at 700,000 writes/s accepted 108% of its peak, with a slowest reply of 1.21 s.

The 2.10 s at 1,000 × 256 of 1 KB, and the 6.0 s at 2,000 × 512, each happened once and are not explained. A further run of both had no TCP
timeouts, drops or memory pressure.

## A node frozen or killed under load

The failover costs 53 to 73 ms. Some runs have one later delay of 130 to 190 ms, and the old build had one too. In one such
run, neither survivor had a safepoint of 30 ms, and a separate synced write to the same disk had no delay at that moment.
Checkpoints were not ruled out.

Four later runs had a `PING` to each survivor and a synced write every 10 ms, and two of them a CPU profile. Two had a second with a
p99.9 over 100 ms after the freeze (107 and 112 ms), and none after the kill. Both coincide with late `PING` replies from the survivors,
so the cause is not in the client, which was left unchanged. In the profiled one, the survivors paused six times for 29 to 40 ms, from
2.5 to 3.2 s after the freeze. The leader ran `PlacementSolver` on its loop, with class loading; then both started repair syncs, while C2
and a young collection took CPU from the loop. No safepoint reached 30 ms. Not tried: the solver on a worker thread.

## Large reads

`PipelineTest.boundsAndDisconnectsAClientThatDoesNotRead` pipelines 500 reads of 1 MiB. With 14 busy loops on its 2 CPUs
it failed in 5 of 12 runs. The GC log showed 662 MB of live heap, more than a node has.

A connection's read window follows the size of its results, and a failed read counted as a result of 0 bytes. So the first
timeouts widened the window from 16 towards 1,024, and hundreds of values queued on the peer connections, ahead of writes.
Fixing that alone would leave the same flood to a connection that turns from small to large values, or to many connections.

| Option | Status |
|---|---|
| A separate peer connection for reads | Reasoned only. It protects writes, but not the heap, and halves the batches. |
| Count bytes when replies arrive | Reasoned only. The replicas have copied and sent them by then. |
| **A replica answers with the size past an allowance; the coordinator fetches 4 MiB at a time** | Chosen. Concurrent reads of values over 8 KiB take a second round trip. |

With that, with failures no longer widening the window, and with no reads for a closed connection, 12 of 12 runs passed under the same load.

## Direct memory

The limit was 1,152 MiB, of which the caches take 768. Four uses had no total: one 128 KiB read buffer per connection,
32 MiB of replies other than read results per connection, 32 MiB per peer and traffic class, and input that Netty reads
after a FIN although reading is off. Each now has a [share](../docs/deployment.md#direct-memory), and the limit is 2,048 MiB.
300 clients that sent `ECHO` and read nothing crashed the old build within 12 s; the new one went on serving, at 1.6 GiB of RSS.
Catching the `OutOfMemoryError` was rejected, because the allocation that fails can be the store's.
