# The one-machine targets against 0.4.1

Release 0.4.1 (e45ba09f) and 58262fa2 ran alternately, three times each and without warm-up runs, on a virtual machine with 32 AMD EPYC cores and a shared host.
Each had JDK 25, its own client and the cache of `bin/weir train`. The script was that of 58262fa2, with the figures and options that the commits before this entry add.

**The client bytes and the p99 of the first 15 s meet their targets, and saturated JSON writes miss theirs by 1 µs. All other measured targets are missed.**
Worse than in 0.4.1 are the client's CPU time with JSON, and the storage threads and compilers in the fault. They cancel the gain of the event loops there.

## Writes

These ran at the same time, so the saturated cluster was a busy neighbor of the triple fault.

```sh
run="../candidate/benchmarks/run"; own="--server bin/weir --generator bin/weir"; tmpfs="--skip-floor --data-directory /dev/shm"
taskset -c 0-17 timeout 245 $run triple-fault $own --warmup-seconds 30 &
taskset -c 13,18,19,28-31 timeout 225 $run disk-bytes $own $tmpfs --cpus-per-node 1 --rate 7000 --partitions 32 --base-port 9400 &
for payload in json random; do
  taskset -c 20-31 timeout 115 $run saturated-cpu $own $tmpfs --distribution zipf --nodes 4 --payload $payload \
    --duration-factor 0.5 --warmup-seconds 80 --base-port 8400
done
```

Each column lists runs 1, 2 and 3. **The host was busy during the first pair**, and that run of 0.4.1 reached its timeout during the final checks, before it printed its figures.

| Triple fault: 6 nodes, 20,000 skewed JSON writes/s | 0.4.1 | 58262fa2 |
|---|---|---|
| CPUs waited for the host, s | 804, 1.4, 1.8 | 522, 1.1, 1.5 |
| Steal time when healthy, % | -, 0, 0 | 17, 0, 0 |
| The floor's p99, ms | -, 19.9, 6.3 | 8.1, 6.4, 6.3 |
| Write p99 in the first 15 s, ms | -, 13.3, 14.7 | 66.6, 14.1, 12.9 |
| Its p99.9 | -, 23, 48 | 129, 45, 32 |
| Healthy write p99 | -, 4.9, 5.1 | 28.3, 5.1, 4.9 |
| Its p99.9 | -, 9.6, 9.4 | 37, 9.7, 9.7 |
| Write p99 in the fault | -, 8.8, 7.8 | 17.0, 7.9, 7.8 |
| Its p99.9 | -, 15, 14 | 31, 15, 15 |
| Write p99 while healing | -, 16.8, 12.6 | 12.9, 12.7, 11.8 |
| Its p99.9 | -, 29, 24 | 28, 24, 21 |
| Writes accepted in the worst phase, % | -, 99.9999, 99.9996 | 99.9986, 99.9990, 99.9983 |
| Healed by `weir_sync_lag_seconds`, s | -, 18.2, 13.7 | 12.8, 8.3, 8.9 |
| The check last saw a copy behind, s | -, 12.1, 9.6 | 2.8, 2.1, 1.5 |
| It had confirmed all copies, s | -, 13.2, 10.3 | 8.7, 8.6, 8.6 |
| Healthy server CPU per write, µs | -, 119, 102 | 138, 95, 98 |
| Its loops | -, 68, 59 | 78, 50, 52 |
| Its compilers | -, 12, 13 | 14, 11, 9 |
| Server CPU per write in the fault | -, 172, 153 | 186, 164, 171 |
| Its loops | -, 92, 82 | 89, 80, 84 |
| Its storage threads | -, 23, 20 | **34, 29, 30** |
| Its compilers | -, 24, 21 | **37, 30, 31** |
| Keys repaired in the fault, thousands | -, 53, 50 | 251, 267, 281 |
| A node's compilers until 60 s of load, CPU-seconds | -, 22.5, 24.0 | 28.2, 21.9, 23.2 |
| Healthy client CPU per write, µs | -, 23, 20 | **37, 24, 25** |
| The same in the fault | -, 25, 22 | **33, 28, 31** |
| Client bytes per write in the fault | -, 3,492, 3,491 | 927, 926, 924 |

All five finished runs kept promises 1 to 5. The healthy phase follows only 45 s of load. The new build repairs five times as many keys during the fault, which may explain both its CPU time and its shorter healing.

| Saturated: 4 nodes, 4,096 skewed overwrites in flight, 15 s after 40 s | 0.4.1 | 58262fa2 |
|---|---|---|
| JSON: steal time, % | 3, 0, 0 | 22, 0, 0 |
| Server CPU per write, µs | 56.2, 34.3, 35.3 | 27.0, 18.0, 17.6 |
| Thousand writes/s | 113, 154, 148 | 111, 194, 152 |
| Server utilization, % | 79, 66, 65 | 38, 44, 33 |
| Write p99, ms | 110, 97, 94 | 34, 11, 7 |
| Client CPU per write, µs | 17.6, 14.7, 14.9 | **23.2, 16.2, 20.4** |
| Random: steal time, % | 12, 0, 0 | 0, 0, 0 |
| Server CPU per write, µs | 54.1, 40.8, 29.7 | 31.2, 25.7, 28.6 |
| Thousand writes/s | 101, 129, 168 | 183, 224, 194 |
| Write p99, ms | 118, 125, 83 | 78, 53, 67 |
| Client CPU per write, µs | 15.4, 13.8, 10.8 | 10.2, 9.1, 10.2 |

All kept promises 1, 2 and 5. With JSON, the new nodes were under half busy and the generator used about 3 cores, so **that rate is probably the generator's limit**, and not the servers' peak.

## Recovery

Three clusters of 4 nodes ran at the same time, on tmpfs. The last two shared their generators' cores.

```sh
run="timeout 203 ../candidate/benchmarks/run"; long="--duration-factor 0.5 --warmup-seconds 10 --speedup 5"
all="--server bin/weir --generator bin/weir --skip-floor --data-directory /dev/shm --nodes 4 --distribution zipf --skip-read-back"
taskset -c 0-7,24-27 $run node-outage $all --workload mixed --rate-factor 3.9 --warmup-seconds 35 --outage-seconds 10 &
taskset -c 8-15,28-31 $run node-outage $all $long --outage-seconds 600 --base-port 8400 &
taskset -c 16-23,28-31 $run refill $all $long --history-seconds 480 --base-port 9400 &
```

| | 0.4.1 | 58262fa2 |
|---|---|---|
| CPUs waited for the host, s | 7, 26, 3 | 2, 2, 3 |
| 10 s of outage at 52,000 mixed writes/s: the check last saw a copy behind, s | 87, 74, 52 | 17, 24, 17 |
| It had confirmed all copies, s | 87, 75, 53 | 24, 27, 22 |
| All nodes reported that they had caught up, s | Not before the load ended | 43, 47, 42 |
| Write p99 before the outage, ms | 15.4, 10.2, 9.1 | 5.7, 6.1, 9.5 |
| During it | 206, 87, 105 | 163, 58, 127 |
| In the 60 s after it | 95, 131, 241 | 48, 47, 44 |
| Their p99.9 | 135, 205, 586 | 104, 82, 85 |
| The p99 of their worst second | 147, 336, 651 | 110, 116, 118 |
| Backlog of 5 minutes, about 3 million keys: reported as caught up, s | 91, 78, 75 | 24, 34, 31 |
| Refill of about 2.5 million keys: reported as caught up, s | 31, 67, 27 | -, 24, - |

- The rate of 52,000 is 70% of an earlier peak of 0.4.1. The peak of mixed writes was not measured again. Every short outage failed promise 4's p99 while the node was down, and kept promises 2 and 5.
- After the short outage, the new nodes report their catch-up about 20 s after the check has confirmed every copy. That delay is undiagnosed.
- **The timeout was too short for the long outage and the refill.** Their times come from the progress log, their key counts from the schedule, and their latencies are unknown.
  Two refill times of the new build were cut from the kept output. Only in those two runs did the independent check finish, and it confirmed all 11.2 million copies.

## Not measured

- Disk bytes: all six runs reached their timeout during the final checks.
- The steady state after 5 minutes, the p99 after a network partition, and other systems.
- The read-back of promise 1 in the recovery runs.
