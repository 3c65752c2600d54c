# Load generator runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Capacity of one generator

The history takes 8 bytes of direct memory per write (240 MB per minute at 500,000 writes/s), and each vehicle takes
22 bytes of heap. A run lasts at most 48 hours.

Against a server that discards every write, on 4 cores of a shared AMD EPYC virtual machine, three 10 s runs on JDK 25
each sent 500,000 writes/s and 50,000 reads/s without a miss. They used 2.2 to 2.4 cores and paused 13 to 19 ms in
total for GC, with a write p99 of 3.5, 5.6 and 7.2 ms. One run on JDK 17 had a p99 of 20 ms. Read these as the noise
floor at that rate.

```sh
mvn -q -pl weir-bench -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
taskset -c 4-7 java -cp "weir-bench/target/test-classes:$(cat weir-bench/target/classpath)" \
  dev.weir.bench.DiscardServer 22000 &
taskset -c 0-3 weir bench --host 127.0.0.1:22000 --rate 500000 --read-rate 50000 --vehicles 4000000 \
  --phase start:3:50000,warmup:6,healthy:10 --skip-read-back    # promises 1 and 2 fail, as they should
```

The JVM options were `-XX:+UseParallelGC -Xms1536m -Xmn1g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`. With G1,
or with a heap that grows during the run, the generator did not sustain this rate.
