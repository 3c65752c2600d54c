# TI-17: A Java client that is short of CPU time fails requests late

Status: open

**Found by.** The independent review of release 0.4.0 (a model), from a lead in [client stalls](../client-stalls.md).

**How it showed.** `benchmarks/run starvation --client default --duration-factor 0.3` failed promise 5 in 4 of 4 runs on 32 idle cores, with 10,213 to 24,106 errors. Nodes of 0.3.0 fail too.
In the examined run, all errors but one came from the starved generator, once its convergence check shared its half core with the load. Its results took up to 3.9 s.

**Cause.** Not traced. It is unknown how much is the client and how much the benchmark. A related record: once a send queue overflows, the client uses coordinators, which cost more, so an overload can persist.

**Fix.** None was tried. The run needs 32 idle cores.

**Tests.** Only that benchmark shows it.
