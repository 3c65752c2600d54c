# VE-15: A pause that is hidden from both clocks frees a value early

Status: documented limit

**Found by** the simulation and a review of the design (a model).

**Cause.** A paused node stays confirmed, and can confirm a restarted one, so neither records that their stamps lag. Separately, a pause between the reads of the two clocks looked like a step of one.

**Fix.** Both clocks are read again after a pause of over 50 ms. For the hidden pause, a lagging write needs two nodes, and both clocks then jump with no start or step to explain it (`HiddenPauseTracker`).

- A node remembers the writes that it has stored since it last sampled all its clock sources, and reports the stamps of that period after such a jump ([VE-46](VE-46.md)).
- One report delays freeing and the horizon until every member has been asked for its own ([VE-44](VE-44.md)). It changes no read, so one paused host still prolongs nothing.
- Two reports with common stamps make the jump a lag of those writes.
- A fetch carries the stamp clock. Without that, replicas fetched a hint and freed it before either fallback had jumped.

**Tried,** for the hidden pause:

| Change | Result |
|---|---|
| A clock needs two confirmed peers, and tracks its writes until then | It fixed one paused and one restarted node. But seed 288 then showed a value 7 s late after one node had twice restarted from an old disk: a false lag from ordinary faults. It was undone. |
| Any jump of a confirmed clock is a lag of its writes since the horizon | It fixed both cases, and 600 seeds of `SUSPENSIONS` passed. It was not kept. By the code, one paused host, which is harmless now, would prolong every value of the seconds before its pause, on all nodes. |
| A TTL counts from when the horizon passes the write | Not built, since nothing would expire while a member is down. |

**Remainder.** If one of the two restarts or has its wall clock stepped forward before both have heard another node, the value is still freed early. So it is if all of a node's clock sources paused with it. Under clock faults a value can end 4 s early.

Otherwise no quorum read misses the value: a replica that has jumped must catch up from its partner, which then jumps too. The oracle had allowed that miss, and any length of error after a restart or step. It now allows only the pause's length, after such a fault.

## Why no fix is possible

In one history two hosts pause for an hour, acknowledge a write, lose power and rejoin at once. In the other they acknowledge the write, lose power for an hour and rejoin. Every disk and clock is then equal, and a TTL of a minute has ended in the second only.
A forward step in place of the power loss equals an ordinary suspension in the same way. Weir answers for the second history, which needs no clock fault.
If only one of the two loses power, the second history has one hidden pause beside one ordinary power loss, both after the write.

**Tests.** `LaggingStampTest.valueOfARestartedNodeAndOneWithAHiddenPauseLastsForItsTtl`, both `valueOfTwoNodesWithHiddenPausesLastsForItsTtl…`, `hintOfTwoNodesWithHiddenPausesLastsForItsTtl` and `ClusterWallClockTest.pauseBetweenTheTwoClockReadsIsNoSuspension` failed without the fix.
`hiddenPauseOfOneNodeProlongsNoValueAndLeavesNoLag` guards the other direction. `valueOfTwoNodesWithHiddenPausesOutlastsTheirPowerLoss` and `…OutlastsTheirClockCorrection` are expected to fail.
On real processes, `clock_stops_change_expiry.py hidden-pause` missed 100 of 100 values on 0.2.0, and passes. `hidden-pause-and-reboot` misses all of them, and is expected to fail.

**Cost.** Two nodes cannot tell whether their last writes preceded the pause. The values of the 2 to 4 s before it can therefore last longer by the pause ([VE-41](VE-41.md)). One hidden pause delays freeing until the next horizon.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

No value is freed early any more. Reads still hide it early by the pause, by the proof above. `valueOfTwoNodesWithHiddenPausesOutlastsTheirPowerLoss` and `…OutlastsTheirClockCorrection` now check that both disks hold it for its whole TTL.

**With [one cluster clock](../cluster-clock.md).** Receipts are gone. A write that two nodes acknowledge after a pause of both their clocks is now hidden early by that pause even without a reboot. It is still never freed early.
