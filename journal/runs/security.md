# TLS runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

TLS costs about 8% more server CPU at the fleet's rate per node. Its effect on latency is within the variation between runs.

| | Without TLS | With TLS |
|---|---|---|
| Server CPU per write, 4 runs | 147, 148, 165, 167 µs | 157, 163, 177, 177 µs |
| Write p50, 2 runs | 8.3, 9.1 ms | 8.7, 9.1 ms |
| Write p99, 2 runs | 13.8, 16.6 ms | 16.4, 18.6 ms |
| Client CPU, 2 runs | 0.35, 0.38 cores | 0.41, 0.44 cores |

The runs alternated on one 8-core AMD EPYC virtual machine: 3 new nodes of 2 cores on loopback, JDK 25's TLS, and
`weir bench --workload latest --rate 10000 --phase r:10:4000,warmup:35,measured:15`. The cost at saturation was not measured.
