# A window of flushes

## Problem

On 120 machines, a default Java client had a write p99 of 48 ms on quiet generators and 432 ms on one that lost half of its CPU time. Sharded clients had 22.
[The time breakdown](full-size.md) showed that the network's CPU time follows packets, and not bytes.

## Which connection flushes when

A model compared the orders of flushes at equal packet rates. It had 120 nodes with a round trip of about 5 ms, each paused for 2 to 45% of the time, and 20,000 writes/s.

| Write p50; p99, ms | 4,000 packets/s | 6,000 | 9,000 |
|---|---|---|---|
| In the order of the requests | 20.2; 33.7 | 15.0; 24.4 | 11.5; 18.7 |
| **The same, with one unanswered flush per connection** | 19.9; 33.3 | 14.7; 24.2 | 11.3; 18.8 |
| All connections at once | 19.5; 35.2 | 14.5; 25.9 | 11.2; 20.0 |
| The zones in turn | 20.0; 33.8 | 14.8; 24.9 | 11.4; 19.1 |
| Whichever the oldest write needs for its second copy | 19.9; 33.0 | 14.7; 24.9 | 10.9; 19.5 |
| Two prompt copies on the fastest nodes, and the third after 8 ms without a quorum | 19.6; 31.7 | 14.5; 24.6 | 10.8; 20.3 |

**Wrong guess: that a rare third copy saves a third of the packets.** One late frame has writes of about seven partitions, and each needs another third replica, so the hedges use the saved packets.
Staggering lowers the p90 by 2 ms, but the p99 belongs to writes that need their last replica. Only the rate matters, so the simplest order was built, and the work went into the packets that carry no writes.

## Design

[The client's reference](../weir-client/README.md#flushing) has the rules. They replace the adaptive interval, its probes, its early flushes and the timer of each connection.

| Question | Choice | Rejected, by reasoning unless a figure follows |
|---|---|---|
| What limits the packets | 32 unanswered flushes per tick. That allows 6,400 a second, and more while replies are quick. | A fixed rate, which would limit a sequential caller to 2,000 reads/s. A window without ticks, which silent nodes or a long round trip would close. |
| What bounds the queue of a congested path | One unanswered flush per connection, while more than 32 wait | That rule for every client. On a small cluster, a frame would miss the next commit. |
| Reads | Small ones travel with the writes. Two replicas send values, since the later one has the newer state of a busy key. | All reads, which would put large results ahead of the writes' replies |
| Replies | A node holds a read's reply for a frame's commit, up to 5 ms. | A packet each. About half of the frames carry a read. |
| Clock polls | They wait for the next flush while the sample is current. | A flush each: 600 a second, beside up to 400 probes |
| Compression | On the caller's thread | On the I/O thread, where it took 23 to 31% of the time |

## On separate machines

Four generators of 4 cores each sent 20,000 writes/s and 2,000 reads/s to 120 nodes on 24 machines. Each ran every variant for 16 s, at 19149903, which still compressed on the I/O thread.
The nodes had a fifth of the fleet's load, and only the quick compiler. These are all runs with at most a quarter of a core of steal time. Segments include the tunnel's own.

| Variant | Write p50/p99, ms | Batch read p99, ms | Machine's CPU time, % of a core | Thousand segments/s received |
|---|---|---|---|---|
| Before | 11.8/27, and 18.4/39 with 0.37 cores stolen | 32, 44 | 190, 187 | 53, 35 |
| Window of 16 | 20.5/45, 20.5/40 | 62, 55 | 159, 145 | 16, 17 |
| Window of 24 | 16.9/36, 19.1/51 | 52, 100 | 174, 160 | 22, 22 |
| **Window of 32** | 12.5/29, 13.1/67, 13.1/28 | 46, 205, 40 | 166, 184, 166 | 32, 31, 31 |
| 32, and replies free nothing | 17.2/34, 16.5/35, 16.5/33 | 45, 69, 50 | 144, 148, 134 | 21, 22, 22 |
| 24, reads on their own connections | 16.8/34, 16.5/39 | 30, 44 | 189, 201 | 35, 35 |
| 24, values from one replica | 13.9/30, 14.2/32 | 53, 80 | 160, 167 | 27, 26 |
| 24, any number of unanswered flushes | 16.1/59, 16.8/35, 15.9/32 | 144, 44, 41 | 134, 165, 176 | 24, 22, 23 |

- **A quiet generator's tail did not improve.** It has the earlier write latency with 40% fewer segments than the quietest earlier run, and 12% less CPU time.
- **Sharing packets costs reads 10 ms or more,** because a batch waits for a whole round of flushes. It saves 37% of the segments, which the servers also handle.
- With one to two cores of steal time, the write p99 was 97 to 209 ms before, and 106 to 227 with the variants.

Real-time busy loops then took half of every core, in bursts of 10 to 60 ms. Every variant had a write p99 of 104 to 175 ms. One generator also lost about a core to steal time:

| That generator | Write p50; p99, ms | Accepted, % |
|---|---|---|
| Before | 223; missed | 88 |
| Window of 24 | 108; 389 | 100 |
| The same with any number of unanswered flushes | 179; missed | 91 |

**What stands in the way:** a request needs the caller, the I/O thread twice and the tunnel twice, and each can wait for a stolen core. No order of flushes shortens those waits, so such a generator stays above 100 ms.

## On one machine

`benchmarks/tunnel/run` ran two builds at once. The host lost about half of its CPU time to steal time, so compare only the figures of one row. Each pair is one run.

| First; second | Packets/s sent, of which pure ACKs | Write p50/p99, ms | I/O thread, % of a core |
|---|---|---|---|
| Before; a window of 24, at 30 µs per packet | 12,000 (1,990); 4,700 (200) | 119/344; 24/59 | 54; 46 |
| The same with a free tunnel | 9,500 (1,490); 3,900 (850) | 38/137; 38/132 | 46; 40 |
| A window of 24; one of 32, compression by the caller and paced passes | 3,900 (730); 4,600 (220) | 39/228; 31/108 | 40; 30 |

A client sends a pure ACK when a connection waits over 40 ms for its next flush. These did not help, in two pairs each:

- **At most one pass of the event loop per 1 or 2.5 ms.** The I/O thread took 29 to 32% of a core with and without it.
- **A late tick gets the flushes of the ticks that it missed.** That sent 30 to 65% more packets. The median was 36 and 29 ms against 31 and 31, and with pauses 88 and 67 against 71 and 76.

The rest of the I/O thread's profile is flat: starting writes takes 37%, replies 21% and the kernel 25%.

## The proxy

On three nodes at 20,000 writes/s, its client thread took 18.7 µs per write and its port 10.6. With compression by the caller they took 14.1 and 17.6, in one run beside the other.
The client thread is the one whose work grows with the nodes. The kernel is 29% of the port's time, and its profile is otherwise flat, so the sum of about 30 µs did not fall.

## A server's socket writes

Of the 2,600 a second, about 1,650 answered the 20 clients' flushes. The window should leave 1,100 to 1,500, which is not measured at that size. The others go to peers. On 12 nodes, each received these frames per second, requests and replies together:

| Message | Idle | Under direct writes |
|---|---|---|
| Probes of the peers' disks | 8 | 150 |
| Heartbeats, clocks, summaries and positions | 74 | 80 |
| Deliveries and pulls, after late or hinted writes | 0 | 0 to 450 |

## Not changed

A client still gives up on silent replicas after 250 ms. Until then it cannot tell a lost node from a paused one, and [coordinators made pauses worse](client-overload.md#what-failed).
With a zone down, a quorum read needs both other replicas, so it waits out each of their pauses.
