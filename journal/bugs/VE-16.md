# VE-16: A node that resumes from a memory snapshot reuses dots and keeps its vote

Status: partly fixed

**Found by** a review of the design (a model). It was never shown on real processes, and the simulator cannot restore memory, so the tests use suspensions.

**Cause.** Nothing on the resumed host shows a snapshot whose clocks were restored too. The node stored its own copy of a reused dot at once, and kept that dot when a peer refused the stamp. Its read replies and votes counted until a periodic clock sample showed the gap.

**Fix.** Invariant: nothing that the node does takes effect together with a running node before their stamp clocks have been compared.

- The coordinator's own copy waits for a round trip (`OwnCopyQueue`). After a suspension, a restamp takes a new dot, whose actor includes the clocks' new offsets.
- Read replies, range pages and Raft messages carry the stamp clock. The resumed node leaves the metadata log, catches up again and discards a read's earlier replies before it handles one. A running node drops one that lags by over 2.5 s.
- The Java client makes no direct read while the replicas' stamp clocks differ by that much.

The first form of the delay caused [VE-26](VE-26.md) and [VE-27](VE-27.md). The clock on Raft messages exposed [VE-28](VE-28.md). In 1 of 3,000 seeds of `SUSPENSIONS`, a write failed because it needed a new dot after a lagging peer had stored it; such a write now keeps its dot.

**Tried.** A new actor for each write, which any use of the kernel's random source would need. It passed the test of a recent snapshot, but a key then refused 32 valid appends of one round in `ContextTest`, at its metadata limit.
A time window in the votes of direct reads would cover old clients. It was not built, because healthy reads would fail over at each window's end.

**Remainder.** A stamp that lags by under 2.5 s equals that of a delayed message, so a snapshot of that age is not noticed. A peer that has stopped too shows no gap either. Java clients before 0.3.0 count the node's vote for a direct read until it hears a peer.

**Tests.** The `resumed…` cases of `MemorySnapshotTest`, `ClientDirectTest.readsThroughACoordinatorWhileTheStampClockOfAReplicaLags`, `LaggingStampTest.writeWithoutWriterSucceedsWhileTwoResumedNodesRejoin` and
`MetadataLogTest.suspendedVoterCommitsNothingUntilItHasRecoveredFromBothOthers` failed without their fixes. The drop of a Raft message has no test of its own.
`coordinatorThatResumesFromARecentSnapshotReusesNoDot` and `resumedReplicaGivesNoVoteForADirectRead` are expected to fail.

**Cost.** A coordinator that is a replica syncs its copy after the first peer's, for writes with a TTL or without a writer. Direct writes are unchanged. On a busy host, three alternating runs of 1,500 sequential writes with and without a TTL had these median latencies:

| Replicas | Not delayed | Delayed |
|---|---|---|
| 3 | 2.6, 2.9, 4.6 ms | 3.1, 4.0, 4.8 ms |
| 2 | 2.9, 1.7, 2.7 ms | 3.0, 3.3, 4.1 ms |

With one replica down and syncs of 20 ms, the independent versions reviewer (a model) measured a median of 47 ms, against 25 ms on 0.2.0. [VE-36](VE-36.md) removes the second sync.

Each read reply and Raft message has about 100 more bytes. With 3 voters, one down and another suspended, ring changes wait.
