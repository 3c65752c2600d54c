# VE-94: Quorum reads fail for 5 s when two nodes rejoin after a reboot under slow wall clocks

Status: open

**Found by** an independent reviewer (a model), by restoring the assertions that two tests of `LaggingStampTest` had lost.

**How it shows.** Two replicas restart in isolation without their monotonic clocks, and with slow wall clocks. When they rejoin, quorum reads of their shared keys fail. No answer is wrong.

| The pair | Last failed read starts, in 0.4.1 | In this release, with right wall clocks | With slow ones |
|---|---|---|---|
| Keeps the evidence of its directories | None fails | None fails | After 5.0 s |
| Has lost power | After 1.75 s | After 1.75 s | After 5.25 s |

**Cause**, by reading. Their stamp clocks jump at the rejoin, which [looks like a memory snapshot](../cluster-clock.md#a-jump-looked-like-a-memory-snapshot), so both catch up again. `ttl.count_downtime=false` should have the same effect, and was not run.

**Test.** `LaggingStampTest.readsSucceedWhileThePairRejoinsUnderSlowClocks` is expected to fail. Its control has right wall clocks.
