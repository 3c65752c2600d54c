# TI-17: A Java client that is short of CPU time fails requests late

Status: partly fixed

**Found by.** The independent review of release 0.4.0 (a model), from a lead in [client stalls](../client-stalls.md).

**How it showed.** `benchmarks/run starvation --client default --duration-factor 0.3` failed promise 5 in 4 of 4 runs on 32 idle cores, with 10,213 to 24,106 errors. Nodes of 0.3.0 fail too.
In the examined run, all errors but one came from the starved generator, once its convergence check shared its half core with the load. Its results took up to 3.9 s.

**Cause.** Not traced. It is unknown how much is the client and how much the benchmark. A related record: once a send queue overflows, the client uses coordinators, which cost more, so an overload can persist.

**Attempts.** None of four smaller runs showed it. Each had three nodes on a busy host, and one generator on one core that was stopped for 20 ms of each 40.

| Load, writes/s | Also | Failed writes | Slowest result, ms | Longest collection, ms |
|---|---|---|---|---|
| 100,000, then 1,000 | | 76%, and none from 3 s after the fall | 1,968 | 331 |
| 15,000, then 1,000 | Three busy processes on its core | 0.4%, and none after the fall | 521 | 146 |
| 5,000 | A convergence check | 0 | 484 | 142 |
| 15,000 | That check, after a node was paused for 29 s | 0 | 696 | 72 |

So a shortage of CPU time alone keeps the limit, and the client recovers when the load falls. The benchmark times a result from its actual send, so the generator's own lag of up to 2 s is not in the 3.9 s.
A wall time of 3.9 s is 1.95 s of running time, but the timeout uses wall time, so the event loop must have missed its timer for 2 s. A long collection would fit, and the benchmark's runs have no collection log.

**Later runs.** `benchmarks/run starvation` ran alternately on 0.4.0 and c2f41e67, three times each. Promise 5 failed in 3 of 3 runs against 2 of 3, and nearly all errors came from the starved generator.
The fault p99 was 26.5, 25.3 and 25.3 ms against 27.5, 27.0 and 27.5.

**Fix.** Overload [no longer selects coordinators](../client-overload.md), so it does not persist.

One cause of late results was then found. Only the event loop noticed that it was behind, so while one tick failed a large backlog, callers kept adding operations. A client beside busy processes, offered 200,000 writes/s, took up to 4.4 s.
Callers now check the loop's progress themselves, and the backlog is limited to 64 MiB. That run was not repeated with the same competition.

**Tests.** `ClientDirectTest.writesDirectlyAfterAnOverflow…` was an expected failure, and passes. `starved_client_fails_late.py` passes, with a slowest result of 1.6 s against 1.97 s before.
With `--benchmark` it runs the original case, which needs 32 idle cores. It has not been run, so it stays an expected failure.
