# The demo: what it injects, and how it is sized

All runs were on one 32-vCPU VM with one shared disk and a load average of 50 to 160 from other work, pinned with
`taskset`, on JDK 25 unless stated. Each figure is one run, and the noise is large.

## Which transfers hang (reasoned, not measured)

A join plans many transfers. If only one hangs, the others finish, and the fault phase runs on 7 nodes against a baseline
of 6. So all of the spare node's transfers hang: capacity stays the same, and there are 16 to race abort against force on.
With the abort at most 1.5 s after the force, the abort won 16 of 16 races at full size, so no forced commit was tested.
The delay now spreads over 5 s; on 2 cores 8 to 11 aborts are then accepted.

## Promise 3 samples at high rates

The first full-size run checked every copy. That is about 3.7 million uncached reads; the check was still running after
60 s, and the run was cut off at 235 s. With a quarter of the vehicles it takes 31 s, and the whole demo 203 s. Promise 1
still reads every key (1.5 million). The time at which a copy was "last seen behind" is an upper bound: it tracks the end
of the sweep, probably because the sweep also reads former owners of partitions that the released transfers move.

| Full size, 20,000 writes/s, slow disk | Accepted | p50 ms | p99 ms | p99.9 ms | Server CPU µs/write |
|---|---|---|---|---|---|
| Healthy, 15 s (with one unexplained stall; 10 to 25 ms in most seconds) | 100% | 7.6 | 78.3 | 114.7 | 219 |
| Triple fault, 60 s | 100% | 9.8 | 22.0 | 33.0 | 248 |

Repair rebuilt 7,729 trees and repaired 82,003 keys during the fault. Peak RSS was 1,194 to 1,230 MiB.

## The demo found a repair that stopped

With a stalled disk, no node's repair counters moved for 21 s: each node's round was waiting for the stalled replica, and
new requests only queued. A new request now replaces a round that waits only for cooled-down peers. The same 60 s then
rebuilt over 10,000 trees instead of 768, with at most 2.1 s without progress.

## Two cores

The first guess was 500 writes/s per core. It was wrong: below the rate at which batching starts, a write costs one
wake-up per message, about 200 µs each here, and a profile shows no hot spot. Four healthy nodes used 0.7 cores at 150
writes/s, 1.05 at 300, and 1.2 to 1.6 at 1,000. Background work then fills both cores, and the tail is run-queue delay.

| Step (cumulative) | Writes/s | Fault p99 ms, slow disk | Other variants |
|---|---|---|---|
| First version | 1,000 | 75 | 69 to 129; JDK 17: 113 |
| 128 partitions, one repair in the warm-up, repair no longer stops | 300 | 65 | 46 to 62; JDK 17: 92 |
| The scheduler's revised rate controller, and a quarter of its floor for `--small` | 300 | 43 | 29 to 50.4; JDK 17: 51.2 |
| Half the rate, so that the cores have headroom (chosen) | 150 | 26 | intermittent: 31; JDK 17: 33 |

The changes within a row were not measured separately at full length. Short runs with `scheduler.mode=fixed` had the
lowest steady p99 (6 to 18 ms per second), but the demo keeps the adaptive mode, because that is what it is meant to show.

## Promise 3 on a busy host

Two runs on a fresh clone of `f46deb8` exited with 1, on a host that withheld 13 and 6% of the CPU time. Their healthy p99 was 77 and 40 ms, and the first, beside a build, also missed promise 4.
In both the convergence check had not finished after 65 s, so promise 3 was inconclusive; a copy was last seen behind at 14 and 9 s. On an idle host the check ends after 29 to 32 s,
against 22 s before it paused for lagging copies. The sample size is unchanged, and the slow scan was not diagnosed.
