# YCSB runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

One run of [`benchmarks/ycsb`](../../benchmarks/README.md#ycsb), on one 8-core AMD EPYC virtual machine with JDK 25. No operation failed.

| Workload | Operations/s | Read mean, p99 | Write mean, p99 |
|---|---|---|---|
| Load: inserts, on cold nodes | 18,100 | | 6.9, 20.6 ms |
| A: 50% reads, 50% updates | 15,400 | 5.0, 18.7 ms | 11.3, 32.5 ms |
| B: 95% reads, 5% updates | 21,600 | 5.4, 18.1 ms | 11.3, 30.0 ms |
| C: reads | 19,800 | 6.3, 17.8 ms | |

- These are not peak rates. Each thread has one operation in flight, and each phase starts a new JVM whose 128 threads share 2 cores.
  Whether that client or the nodes set the limit was not measured.
