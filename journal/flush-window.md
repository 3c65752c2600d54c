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
