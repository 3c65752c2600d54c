# Range read runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Measured speed

These figures come from 3 nodes on one virtual disk of a shared 32-core machine with a load average near 40, so they are
noisy. Values have 1 KB and were read from disk, with `storage.value_cache_mib=16`.

| Client | Keys read | Keys in the tag | Median | p99 |
|---|---|---|---|---|
| Java | 1 | 500 | 2.1 ms | 8.3 ms |
| Java | 120 | 500 | 9.4 ms | 24 ms |
| Java | 120 | 1,000,000 | 7.3 ms | 16 ms |
| Java | 100,000 | 1,000,000 | 5.1 s | |
| redis-py | 120 | 500 | 6.3 ms | 22 ms |
| HTTP | 120 | 500 | 7.9 ms | 31 ms |
| `weir range`, one run | 120 | 500 | 0.55 s | |
| `weir range`, one run | 1,000,000 | 1,000,000 | 51 s | |

The cluster served about 200 reads of 120 keys per second at most. With 64 readers holding it at that limit, every one of
5,000 writes/s was accepted, and their p99 rose from 12 ms to 20 ms.

```sh
mvn -q -Dquick -DskipTests package
export CLASSPATH='weir-client/target/test-classes:weir-cli/target/lib/*'
java dev.weir.client.RangeBenchmark 127.0.0.1:7400 1000 500        # Write 500 reports for 1,000 vehicles.
java dev.weir.client.RangeBenchmark 127.0.0.1:7400 1000 500 120 1  # Read 120 at a time on 1 thread.
```
