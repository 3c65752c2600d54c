# Java client runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Measured speed

These figures are for the client alone: 1 KB writes from one calling thread to 4 mock nodes in the same process, which store
nothing. Hardware: 16 cores of a shared 32-core x86-64 machine, loopback, JDK 17. Each row is one 6 s run after a 6 s warm-up.
With an offered rate, latency counts from the scheduled send time, and the mock nodes reply after 2 ms. No write failed.

| Load | I/O threads | Fault on one node | Writes/s | p99 | p99.9 |
|---|---|---|---|---|---|
| 4,096 in flight | 1 | none | 587,000 | 10.6 ms | 20.2 ms |
| 4,096 in flight | 4 | none | 1,133,000 | 9.1 ms | 13.7 ms |
| 500,000/s | 2 | none | 500,000 | 5.3 ms | 11.6 ms |
| 500,000/s | 2 | frozen | 500,000 | 6.0 ms | 13.1 ms |
| 500,000/s | 2 | killed | 500,000 | 5.2 ms | 15.9 ms |
| 500,000/s | 2 | replies after 500 ms | 500,000 | 5.5 ms | 16.1 ms |

```sh
mvn -q -Dquick -DskipTests package
# Arguments: writes/s (0 for closed loop), I/O threads, maxBatchDelay in ms, reply delay in ms, none|freeze|kill|slow
java -Xms2g -Xmx2g -cp 'weir-client/target/test-classes:weir-cli/target/lib/*' \
  dev.weir.client.ClientBenchmark 500000 2 0 2 freeze
```

## Batch delay

At 3,333 writes/s per node, a `maxBatchDelay` of 2 ms raised the writes per socket write from 1.0 to 6.9 and added 1.1 ms to the median latency.
