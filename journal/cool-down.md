# Cool-down, hedging and the HINTED answer

## Signals

| Signal | Limit | Catches |
|---|---|---|
| Lowest durable-write latency in each 100 ms interval | Over 15 ms and 3x the median of the peers' means, 3 intervals in a row | A slow disk |
| Age of the oldest unanswered request, or of the peer's oldest pending sync | Over 200 ms and 8x the median | A stalled disk, a paused process |
| Closed connection, or 1 s of silence | | A dead or partitioned node |
| The peer's report of an append error | | A full or failed disk |

The minimum was chosen over a mean or a percentile. A garbage collection pause delays some writes of
an interval; a slow disk delays all of them. An interval in which this process was itself paused is
not evaluated, because every peer looks stalled until its replies have been read.

## Two hedge delays

With all three replicas usable, a late quorum needs two slow nodes or a slow coordinator. A short
delay there would answer `HINTED`, which a quorum read may not see, on every cold start. So the delay
is 200 ms. With one replica out, either of the others can hold up the write, and the delay is 3x the
median latency, at least 8 ms.

Reads go to the two replicas whose oldest unanswered request is youngest, so they leave a stalled
node within a few milliseconds, long before it is cooled.
