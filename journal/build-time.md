# Time and reliability of `mvn verify`

## Problem

On a 32-core virtual machine with 10 to 45% steal time, the build took 20 to 22 minutes, against a limit of 15. In one run of 20:20, compilation with Error Prone took 350 s,
unit tests 550 s and integration tests 260 s, all in sequence. Three process tests also failed in one run, while eight clusters started at once.

## Time

| Option | Outcome |
|---|---|
| Parallel modules (`-T3`) | Chosen. It hides only the client and the load generator, 135 s, because the other modules form a chain. |
| `-T0.125C` | Maven 3.8.7 fails on 2 cores, where that rounds to no thread. |
| A Maven extension that starts a module before its upstream modules' tests end | Not tried: it could not be resolved. It would also run the socket tests beside the simulator. |
| Static analysis as a nested build beside the tests | Chosen. Without it, all modules compile in about 60 s. `-pl MODULE verify` no longer includes it. |
| C1 only, in test JVMs | Two simulator classes used 62 CPU-seconds instead of 149, and 11% more wall time. Chosen except for `weir-core`, `weir-sim` and `weir-storage`. |
| One JVM for the simulator's tests instead of eight | Chosen, because each JVM compiled the same code. Not measured alone. |
| `ReleaseArchiveIT` among the integration tests | Chosen. It took 60 s, and the module's other unit tests 15 s. |
| Fault tests after all other tests, three at a time | Chosen for reliability. It adds 90 s. |

The other changes were timed only together, beside unrelated load.

## Reliability

One of the three failures led to a real [liveness bug](dot-tokens.md#when-all-peers-are-slow). The other two did not recur at a load average of 70 to 120 on 16 cores. All three tests start together,
and one phase of 6 s had offered the writes of 12 s, so a stall of the whole host is the likely cause. The JVM warm-up was a wrong guess: small nodes skip it.

Runs at that load found four more tests that depended on the host's speed:

| Test | Dependence | Change |
|---|---|---|
| `BenchRunTest` | An open-loop load filled the fake store's queue, and the check behind it starved. | At most 256 writes are in flight. |
| `RespCommandsTest` | 20 MB had to be read within the request timeout. | The read is repeated while a key is `UNAVAILABLE`. |
| `ReleaseArchiveIT` | A lower sequence that outlasts the higher one is acknowledged if one replica takes 200 ms. | It has a TTL. |
| `DiskSpaceTest` | Unmeasured writes are charged three times their size, so the writes raced the measurement. | It measures after each burst. |

## After the archives of three releases

`mvn verify` took about 20 minutes, and all checks 41. The limits are 12 and 25.

| Change | Effect |
|---|---|
| The watermark's first rounds come early. A cluster that had been down for long was degraded for 40 s after its start, and each archive test waited for that. | Such a test takes about 20 s instead of 50. |
| The archived backups have their own class, and the longest class starts first. | `ReleaseArchiveIT` takes 310 s instead of about 800, on a host that was also less busy. |
| [Fewer reproducers](deleted-reproducers.md) | 39 cases instead of 183, in about 4 minutes |

`mvn verify` now takes 16 minutes on a 32-core machine that ran nothing else. Of those, the chain of modules up to `weir-cli` takes 7, `ReleaseArchiveIT` 5, and the fault tests 2.
Two options are untried. The simulator's tests could move to a module on which no other depends, which saves 2 minutes. The archives have fixed ports, so their tests could run at once only in separate network namespaces.
