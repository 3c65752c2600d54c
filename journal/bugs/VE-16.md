# VE-16: A node that resumes from a memory snapshot reuses dots and keeps its vote

Status: fixed, with a documented limit

Since 0.4.0, [the nodes that can acknowledge a write confirm its generated dot](../dot-tokens.md#witnesses). That ends the loss under "Remainder" while either disk of the write is intact. The stale read is a limit, proved below.

**Found by** a review of the design (a model). It was never shown on real processes, and the simulator cannot restore memory, so the tests use suspensions. CRIU 3.17 could not start on the test kernel.

**Cause.** Nothing on the resumed host shows a snapshot whose clocks were restored too. The node stored its own copy of a reused dot at once, and kept that dot when a peer refused the stamp. Its read replies and votes counted until a periodic clock sample showed the gap.

**Fix.** Invariant: nothing that the node does takes effect together with a running node before their stamp clocks have been compared.

- The coordinator's own copy waits for a round trip (`OwnCopyQueue`). After a suspension, a restamp takes a new dot, whose actor includes the clocks' new offsets.
- Read replies, range pages and Raft messages carry the stamp clock. The resumed node leaves the metadata log, catches up again and discards a read's earlier replies before it handles one. A running node drops one that lags by over 2.5 s.
- The Java client makes no direct read while the replicas' stamp clocks differ by that much.
- A vote for a direct read names a period of 2.5 s on the stamp clock, so older clients find no quorum either. Partitions with a reachable replica of 0.2.0 keep the old votes.
  At first an unreachable one counted too. The independent versions reviewer (a model) found that a restarted node then disagreed, so that no read was direct.
- A replica that holds a write's generated dot with other times stores nothing and says so. Unless the coordinator has restamped that write, this proves a rollback of any age. It then renews all its actors and catches up.

The first form of the delay caused [VE-26](VE-26.md) and [VE-27](VE-27.md). The clock on Raft messages exposed [VE-28](VE-28.md). In 1 of 3,000 seeds of `SUSPENSIONS`, a write failed because it needed a new dot after a lagging peer had stored it; such a write now keeps its dot.

**Tried.** A new actor for each write, which any use of the kernel's random source would need. It passed the test of a recent snapshot, but a key then refused 32 valid appends of one round in `ContextTest`, at its metadata limit.
Three more were rejected by reasoning:

- A digest in the dot separates the two values, but a context covers ranges of counters, so each copy's vector would still replace the other.
- New actors after every reconnection would cover each snapshot that breaks a connection. A flapping link would fill keys as above, and queued writes already have their dots.
- A lower limit for the stamp's lag acts after the replica has stored the write.

**Remainder.** A snapshot under 2.5 s old, or among peers that have stopped too, is noticed only by a reused dot. Until then the node answers from its old state.
If a node that lacks the earlier write stores the later one, one of the two is lost.

## Why the stale read is a limit

A, B and C are a key's replicas. Take two histories that are equal up to time t, and in which no message reaches C from t until t + 1 s.

1. A's machine stops at t with its clocks, and continues at t + 1 s. B fails just before that.
2. A snapshot of A is taken at t. A and B store a write, which gets `OK`. B fails, and A resumes the snapshot at t + 1 s.

At t + 1 s, A has the memory, disk and clocks of time t in both, and C has received the same messages in both. No later message differs while B is down.
A read through A and C therefore has one outcome in both: it misses the write in the second, or fails in the first. The argument holds for any interval in which a write can finish,
and a few milliseconds are indistinguishable from network delay. Failing would thus mean that every read needs all three replicas, or every `OK` a third node.
If C has stopped too, its clock shows no gap, and the interval can have any length.

Weir serves the read, and removes nothing on its basis. A context covers only what its read saw, and no complete time advances while B is down.
`MemorySnapshotTest.readFromARecentSnapshotSucceedsAndItsContextRemovesNoUnseenWrite` rewrites and deletes the key for 80 s, and the write appears when B returns.

**Tests.** The `resumed…` cases of `MemorySnapshotTest`, `ClientDirectTest.readsThroughACoordinatorWhileTheStampClockOfAReplicaLags`, `LaggingStampTest.writeWithoutWriterSucceedsWhileTwoResumedNodesRejoin` and
`MetadataLogTest.suspendedVoterCommitsNothingUntilItHasRecoveredFromBothOthers` failed without their fixes. So did `coordinatorThatResumesFromARecentSnapshotReusesNoDot`. The drop of Raft messages caused [VE-37](VE-37.md).

**Cost.** A coordinator that is a replica syncs its copy after the first peer's, for writes with a TTL or without a writer. Direct writes are unchanged. On a busy host, three alternating runs of 1,500 sequential writes with and without a TTL had these median latencies:

| Replicas | Not delayed | Delayed |
|---|---|---|
| 3 | 2.6, 2.9, 4.6 ms | 3.1, 4.0, 4.8 ms |
| 2 | 2.9, 1.7, 2.7 ms | 3.0, 3.3, 4.1 ms |

With one replica down and syncs of 20 ms, the independent versions reviewer (a model) measured a median of 47 ms, against 25 ms on 0.2.0. [VE-36](VE-36.md) removes the second sync for writes with a writer. For the others it stored the own copy of a reused dot, and `recentSnapshotLosesNoWriteWhileAReplicaIsDown` failed.

Each read reply and Raft message has about 100 more bytes. With 3 voters, one down and another suspended, ring changes wait.

A direct read that spans the end of a period goes through a coordinator. On real processes, 20 of 74,420 reads of the client of 0.2.0 used one, as many as in each mixed cluster.
After a hidden pause of one replica, with another down, none of its 49,240 reads was direct.
