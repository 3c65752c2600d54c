# TI-7: The fault p99 exceeds 50 ms in several set-ups

Status: open (not reached)

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** The p99 was 95 ms with unsharded clients on 120 nodes, up to 52 ms with coordinated requests, 65 to 87 ms from 2-core gateways, 111 to 317 ms in a burst and about 200 ms on cold nodes.

**Cause.** Mostly CPU time, by the earlier analyses in fault-latency.md, client-congestion.md and aot-cache.md. One cause is in the logic: the placement solver runs on the leader's event loop.

**Fix.** None was tried.

**Tests.** `cold_cluster_misses_latency_limit.py` is the expected failure.
