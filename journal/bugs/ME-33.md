# ME-33: A replica that stays one step behind a peer repeats its backfill for ever

Status: fixed

**Found by.** Seed 46100424 of the simulator, with a grace period of 5 s.

**How it showed.** `COPIES_MISSING` remained 60 s after all faults had ended. It was not shown on real processes.

**Cause.** A restarted copy offers itself to the other replicas whenever a peer is ahead of it, until it has once seen that peer level. One peer's complete time rose each second just before this node's, so every sync requested another backfill, and the node never counted as confirmed.

**Fix.** A backfill offers the whole copy, so one for each peer suffices until the copy is reset. A copy that falls behind a watermark still requests another.

**Tests.** `OldWritePushTest.backfillEndsAlthoughAPeerIsAheadInEverySync` failed before.

**Cost.** None.
