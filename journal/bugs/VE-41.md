# VE-41: A hidden pause of two hosts prolongs the values just before it

Status: open (tried)

**Found by** the independent reviewer of the changed checks (a model), on real processes. After a pause of 45 s, quorum reads showed 68 and 72 of 100 values 28 s after their expiry. 0.2.0 showed none.

**Cause.** The fix of [VE-15](VE-15.md) makes two unexplained jumps a lag of all writes since the last round of clock samples. It stays, because without it an acknowledged value is freed early.

**Tried.** VE-15 lists the variants that were built. Two more were rejected by reasoning, and not built:

- Excluding the writes of coordinators that never jumped leaves direct writes and the pair's own. A lag also cannot be withdrawn once it has spread.
- A running peer could say when it last had a reply from the node. But a resumed node also answers old requests, so that time can follow a lagging write, which would be lost.

## Why no fix is possible

This covers only a pair that is cut off. It acknowledges a write and then pauses, or pauses and then acknowledges it, and all nodes end in the same state.
Without a partition a running replica has seen the write, so that case has no proof.

**Tests.** `LaggingStampTest.hiddenPauseOfTwoNodesProlongsNoEarlierValue` and `clock_stops_change_expiry.py write-before-hidden-pause` are expected to fail.
