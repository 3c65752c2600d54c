# Comparison with other systems

This entry supersedes the comparison with Cassandra in [runs/throughput.md](runs/throughput.md). [The guide](../benchmarks/README.md#comparison-with-other-systems) has the method.

## Problem

The earlier comparison had only Cassandra and random values. Each system had its own generator and its own slow disk, of 50 and 20 ms.
One generator with four adapters and one injector replace them. The timeline no longer has reads or hung transfers, which `weir demo` covers.

Peaks use a closed loop, as before. A bisection of open-loop rates would show pauses better, but one stall in a short trial would halve its result. It was not built.

## Tuning

**Valkey.** The first attempt took 1,500 to 2,900 writes/s at a p50 of 0.5 to 1.4 s, on a loaded machine. The probable cause is that a replica reports its synced offset only on request or once a second.
With a connection that repeats `WAIT 3 1`, it took 4,200 to 7,900 there. Connections mattered next, although 2 seemed enough for pipelining. These are trials of 2 s with random values, from two idle machines:

| Connections per primary | 1 | 2 | 8 | 8 | 24 | 64 |
|---|---|---|---|---|---|---|
| Machine | First | First | First | Second | Second | Second |
| Overwrites/s within 50 ms | 58,000 | 78,000 | 129,000 | 100,000 | 119,000 | 127,000 |
| Slow disk p99, ms | 5,145 | 1,028 | 270 | 268 | 195 | 188 |

**Kafka.** One request in flight with `linger.ms=2` gave 72,000 to 110,000 writes/s and a slow disk p99 of 241 ms. Five with `linger.ms=5` gave 100,000 to 154,000, and 647 ms.
The run uses two with `linger.ms=2`. Other partition counts were not tried.

**Cassandra** keeps its earlier tuning. History is now clustered by vehicle, and JSON is compressed.

## Trials

One run of each at `07b7a45b`, on one idle 32-core EPYC guest. Each trial is thousands of writes/s and the p99 in ms, in order.

| System | Overwrites | New keys |
|---|---|---|
| Weir, JSON | 162, 67; **184, 31**; 161, 81; 173, 35; 170, 40 | 140, 70; 138, 45; **143, 44**; 135, 50.2; 138, 48 |
| Weir, random | 164, 59; **178, 46**; 158, 35; 161, 55; 177, 37 | 119, 74; 140, 55; **139, 25**; 111, 53; 91, 54 |
| Cassandra, JSON | 22, 38; **24, 39**; 22, 53; 21, 53; 21, 45 | 24, 38; 23, 43; 17, 185; 22, 22; **24, 44** |
| Cassandra, random | **25, 43**; 25, 37; 22, 50.2; 23, 44; 23, 40 | 22, 39; 16, 181; 20, 26; 22, 41; **23, 43** |
| Valkey, JSON | 108, 80; 70, 49.7; 64, 61; 80, 26; **112, 36** | 107, 73; 36, 395; 2, 4,686; 1, 1,868; **22, 15** |
| Valkey, random | 116, 70; 103, 39; 111, 44; **112, 46**; 90, 78 | 13, 1,819; 13, 1,090; 52, 26; 83, 31; **103, 40** |
| Kafka, JSON | 166, 34; 199, 34; 272, 31; 327, 37; **361, 41** | 150, 31; 209, 30; 277, 34; 311, 41; **330, 43** |
| Kafka, random | 98, 67; 75, 65; 101, 24; **148, 36**; 112, 83 | 90, 97; 75, 41; 112, 56; 114, 39; **124, 39** |

| At the peak of JSON overwrites | Weir | Cassandra | Valkey | Kafka |
|---|---|---|---|---|
| Server CPU per write, µs | 43 | 431 | 57 | 10 |
| Client CPUs | 3.2 | 1.3 | 2.4 | 3.1 |

- **Valkey's 22,000 new keys of JSON understate it.** It stalled for several trials in both runs, probably because all 18 processes rewrite their AOF at once, and the search then had too few trials left. No ratio uses that figure.
- Kafka's rate with JSON was still rising in the last trial. Its two workloads are the same appends.
- **Weir's JSON took 513 bytes per report, twice the target.** A cold cluster received them at 80,000 writes/s, four times the fleet's rate. The files were not kept. Two known rules could explain it:
  values that outrun a flush stay uncompressed until they expire, and up to 1.5 GiB of garbage per node is not collected. The first would need a way from index rows back into runs.
- Wrong guess: that one slow disk would hurt Cassandra. Without repair, its quorum hides the node.
