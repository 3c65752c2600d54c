# VE-41: A hidden pause of two hosts prolongs the values just before it

Status: fixed

**Found by** the independent reviewer of the changed checks (a model), on real processes. After a pause of 45 s, quorum reads showed 68 and 72 of 100 values 28 s after their expiry. 0.2.0 showed none.

**Cause.** The fix of [VE-15](VE-15.md) makes two unexplained jumps a lag of all writes since the last round of clock samples. It stays, because without it an acknowledged value is freed early.

**Fix.** Invariant: a write is excluded from the lag only if a peer's clock has reached this node's without a jump since the write (`JumpCheck`).

- A node keeps its recent writes by coordinator. After a jump it samples all members, and each says when its clock last jumped.
- A peer without a jump excludes the writes that it stamped, and all that are 2.5 s older than its last sample before the jump. A member that is down therefore no longer widens the range.
- A lag cannot be withdrawn, so the node publishes it only after these answers, or after 2 s. Until then it saves the whole lag and applies it to its own reads, and its peers drop its frames that could hold versions.

Excluding coordinators had been rejected earlier by reasoning, because of the withdrawal. There is no check until all members have been upgraded, or for a peer that has connected from two addresses.
The first form also took the sample that caused the jump for an answer, although its sender had not been asked yet. A run with 36 nodes showed that, and `hiddenPauseProlongsNoEarlierValueIfTheCoordinatorsSampleCausesTheJump` failed with it.

**Remainder.** If one of the two coordinated a write with a TTL, or accepted a direct one, in the 4 s before the pause or as it resumed, those stamps get the lag. So do other nodes' values with the same stamps.
Under a steady load on the pair, the values of those seconds therefore still expire late. Two more changes were considered, and not built:

- The third replica's reply could exclude the pair's own writes. That leaves direct writes, whose replies only the client sees.
- A running peer could say when it last had a reply from the node. But a resumed node also answers old requests, so that time can follow a lagging write, which would be lost.

A node keeps one range, so a second pause while the first lag lasts also prolongs every value between the two. The independent reviewer of the clock fixes (a model) showed that on real processes with a member down:
163 and 187 expired values in two runs, written up to 15 s before the second pause, and 175 on 12269974. No fix was tried for it.

## Why no fix is possible

This covers only a write that no running node has seen. The pair acknowledges it and then pauses, or pauses and then acknowledges it, and all nodes end in the same state. The rest has no proof.

**Tests.** `LaggingStampTest.hiddenPauseOfTwoNodesProlongsNoEarlierValue` and `…NoOlderValueWhileAMemberIsDown` failed without the fix, and `…NoEarlierValueOfTheirOwn` is expected to fail. `clock_stops_change_expiry.py write-before-hidden-pause` passes.
`pendingJumpCheckHidesNoLaggingValue`, `valueOfAThirdCoordinatorWithAHiddenPauseLastsForItsTtl` and `HiddenPauseModelTest` guard the other direction.

**Cost.** After a hidden pause of over a second, peers drop the node's read replies, heartbeats and repair traffic until its check ends, for at most 2 s. Writes pass. A frame with the clock's extension has 10 more bytes.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

A lag now keeps the 8 widest gaps between its pauses, so a second pause prolongs no value between them (`twoHiddenPausesProlongNoValueBetweenThem`).
That first held only for stamps at which the two nodes stored nothing, because a dead member ends no sample round. `JumpCheck` now also uses the samples between two jumps. The last seconds before a pause stay open.

## Receipts

This supersedes the remainders, the proof and the expected failure above. A running node's [receipts](../pause-receipts.md) date every write that it received, and every write before a heartbeat that it received.
`hiddenPauseOfTwoNodesProlongsNoEarlierValueOfTheirOwn` passes, and so does `clock_stops_change_expiry.py own-write-before-hidden-pause` on real processes.

### Why an undated write is a limit

A and B pause for a time P. Take two histories that are equal up to time t, and in which no frame passes between the pair and a running node from t until t + d + P.

1. A and B acknowledge a write between t and t + d, and then pause.
2. They pause at t, and acknowledge the write between t + P and t + P + d.

Their clocks exclude the pause, so they run the same steps at the same readings in both. The running nodes receive nothing in either. Every memory, disk and clock is then equal,
but the value is older by P in the first history. Hiding it by that age would end its TTL early in the second, so Weir answers for the second.
`HiddenPauseExpiryTest.writeThatNoRunningNodeCanDateIsShownAndStored` runs both, and checks that reads show the value and both disks hold it.

### Why evidence without a trace is the same limit

Suppose that a running node received a frame that the pair sent after the write, and that no memory or disk has a record of it. In the second history above, let the pair send that frame at the same reading of its clocks, and let it be lost.
All nodes again end in the same state. This covers frames other than writes, heartbeats and samples that changed no state, and heartbeats whose receipts a restart dropped.
Release 0.3.0 records no issuer and no receipt, so a pause in a mixed cluster keeps the ranges of the earlier fix.

## Arrivals

Receipts are in memory, bounded, and kept only around a peer's silence. A running replica could therefore hold a copy without one: after a restart, for a direct write over 2.5 s into the pause, beyond 16 MiB,
or as no replication peer of the pair. Each copy now has its [arrival](../pause-receipts.md#arrivals), which is as durable as the copy and has none of these bounds. The two tests that were expected to fail pass.

### Why a reboot of the other recipients is a limit

A and B pause for P. The only other recipient, C, loses power before it has saved a comparison with a running node's clock from after the write. Its stamp clock later jumps by D: its downtime, and up to 3 s that it had not saved. Let L be the lesser of P and D.

1. The three store the write. C loses power, and A and B pause for P.
2. All three pause for L, and then store the write. C loses power for L less, and A and B pause for P − L.

The three run the same steps at the same readings in both. If a running node had a frame from C after the write, let C have sent it before it resumed from a memory snapshot in the second history.
Weir answers for the second, so the value lasts L longer. `rebootOfTheRunningReplicaLimitsTheLagToItsDowntime` checks the bound. `writeWhoseThirdReplicaHasNoPowerUntilThePauseEndsIsShownAndStored` runs both histories for L = P.
The same holds if C pauses too, or if each node whose clock C compared reboots or pauses with it.

### Why a later write dates an earlier one only through the pair's memory

A proven arrival also reaches the nodes that paused. They take it as a receipt, which dates the earlier writes of its coordinator. That needs one of them to have both writes in one series in memory.
If none has, let the pair store the later write, resume from an earlier memory snapshot after P, and then stamp the other. All nodes end in the same state, and that write lags.

A write without a TTL has no arrival, and its copy equals one that repair brought. It is evidence without a trace.

An independent reviewer (a model) checked these proofs, and found two wrong answers in the first form. A forwarded arrival replaced a better one that had no proof yet (`valueExpiresAfterPausesOfUnequalLength`), so a version now keeps both.
And arrivals did not date earlier writes, as the saved receipts had (`arrivalOfALaterWriteDatesAnEarlierOneOfTheSameCoordinator`).
Its second check found that a node did not pass such a receipt on to its partner (`laterWriteThatOneOfThePairStoredDatesAnEarlierOne`). The two now ask each other every 2 s while a range lasts.

### On real processes

A tester (a model) wrote `hidden_pause_prolongs_history.py`. Two of five nodes pause for 75 s, and the third replica is killed as the pause starts. It returns at once, or with `--late-start` after the pair has rejoined and restarted.
Half of the 400 keys are history, and the pair has written sorted runs. On b5a6ce17, each variant showed all 400 expired values. With arrivals, none was shown in two runs of each, also after the pair restarted without the third replica.
The 400 values written after the pause were shown over 25 s into their TTL of 75 s, and hidden 5 s after it.

**With [one cluster clock](../cluster-clock.md).** A pause prolongs no earlier value any more, because nothing records it. The cost is the wider limit of [VE-15](VE-15.md).
