# CK-1: Nineteen simulation seeds failed on 0.2.0, and most were never traced

Status: partly fixed

**Found by** the simulation. A seed is exact only for 57e8b57, so these were replayed there, with each write's requests and replies printed.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 8080058, 8113596, 8126980, 7050754, 2816633 | A write fails with two healthy nodes | A forward step of the wall clock counts as a suspension. The coordinator refused its own copy until it heard from a peer, and never sent it again. | Fixed: it resends that copy. |
| 8060617, 8105486 | Nothing replaces a refused write | One replica had accepted a restarted sequence. Another, whose watermark was a step behind, refused it, and that ended the write as `UNAVAILABLE`. | Fixed: it gets the write again as a spare copy, and the answer is `HINTED`. |
| 7029681 | The same | The coordinator's own watermark was behind, and no other node answered. `UNAVAILABLE` was right, but its message quoted that refusal, which the oracle judged. | Fixed in the oracle; see below. |
| 1900012 | The same | A delete was remembered until the bound of a direct retry that had got `SUPERSEDED`. The trace does not show which node stored that retry; a fallback is likely. | See [VE-5](VE-5.md), and [VE-8](VE-8.md) for a replica. |
| 2820744 | An acknowledged write is missing | | See [VE-2](VE-2.md). |
| 7058683, 7074848 | A superseded context may apply | | See [VE-1](VE-1.md). |
| 8115635 | An expired value is visible | A rebooted node first met another rebooted one, and recorded a false lag. | See [VE-30](VE-30.md). |
| 7068640 | A node does not catch up in 60 s | A bug of the simulated network. A clone had taken the node's name and stopped. In a one-way partition the peers dropped their connections to the original, but its own ends stayed open for ever, so no reply reached it. TCP resets such a connection. | Fixed in the simulator. With that reset the seed passes on 57e8b57. `ClonedDiskTest.originalReconnectsAfterAPeerHasDroppedItsConnectionInAPartition` failed without it. |
| 6035286, 7062526, 7077941, 2813522, 2818560 | A false `DATA_LOSS` | | See ME-15 |

The first fix for the lagging watermark only went on to the fallbacks. Two of the default seeds then failed; the traced one had no fallback.

**Tests.** `WriteQuorumTest.coordinatorStoresItsOwnCopyAfterAStepOfItsWallClock` and `RefusedWriteTest.replicaWithLaggingWatermarkDoesNotBlockARestartThatAnotherHasAccepted` failed without their fixes.

After both fixes, 3 of 10,500 seeds failed, none in these two ways: two with a false `DATA_LOSS`, and one with a value that was read 6 s past its TTL through a node that had just resumed. That seed was not replayed; read replies now carry the stamp clock ([VE-16](VE-16.md)).

**Cost.** None.

**False failures.** In seed 46001760 of baa33b9a, a partition left a coordinator with one replica, which refused a restarted sequence. The answer was a true `OVERLOADED`.
In seed 73100246 of 8d0a1ad5, the coordinator was that replica itself, cut off, and the answer a true `UNAVAILABLE`.
As with 7029681, the oracle judged the refusal that its message quotes.

The rule was that no node refuses the successor of a restarted sequence once a quorum read has shown the restart. But only two of the three replicas need to know of it, and
a coordinator that reaches only the third cannot do better.

| Attempt | Result |
|---|---|
| Judge a quoted refusal only by the liveness rule | Rejected from the traces. Messages were being dropped to four nodes in 8060617, so they did not count as healthy, although two replicas answered. |
| Judge it by the replies that the coordinator got | Kept. `WriteReplyLog` records the delivered replies. The shown restart is ignored only if no owner reported a copy, and at most one owner refused or was healthy. That refusal still needs a replacing write that may be remembered. `SUPERSEDED` is judged as before. |

With the new rule applied to each seed's own commit, 8060617 and 8105486 still fail at the same write, and 7029681, 46001760 and 73100246 pass.
`KeyOracleTest.allowsOnlyASingleReplicaToRefuseTheSuccessorOfAShownRestart` covers the oracle's part.

Since 0.4.0 a refusal carries a `RefusalCause`, and the simulator selects its rule by that field instead of the message's text. It still takes the replies from `WriteReplyLog`,
because a count from the coordinator would share the coordinator's bugs.

## New seeds

Only finished batches count. Up to a quarter of each had tiny limits.

| Commit | Seeds | Failures |
|---|---|---|
| 12e41727 | 8,000 | A duplicated request, which only the simulator made ([CK-2](CK-2.md)). An unfinished batch had [ME-15](ME-15.md). |
| 3cacb968 | 8,000 | [ME-32](ME-32.md), and a dropped sequence check ([VE-34](VE-34.md)) |
| baa33b9a | 10,000 | The false failure above |
| 663155d2 | 8,000 | [VE-42](VE-42.md) |
| db168cfb | 20,000 | None |
| 12269974 | 6,000 | [VE-45](VE-45.md) |
| 5aab1bb0 | 11,000 | None |
| 9c9f14db | 6,000 | A false failure, 1052003367. The data loss check rightly refused a node's return, but `FaultInjector.runRound` had forgotten an earlier reboot, so the simulated operator did not readmit it. The simulator is unchanged. |
| f05c575e | 60,000 | [VE-47](VE-47.md), [VE-48](VE-48.md) and [ME-36](ME-36.md) |
| 26676310 | 19,000 | None |

**Later seeds.** [Three causes](../simulation.md#the-seeds-before-040) are open. `WriteHorizonTest` has expected failures for two.

**Later runs of 0.4.1.** Every failure was traced.

| Commit | Seeds | Failures |
|---|---|---|
| 6d17cfbe | 15,000 | 2: [ME-79](ME-79.md) with [ME-80](ME-80.md), and [ME-81](ME-81.md) |
| f1333747 | Over 16,500, then stopped | 4: [VE-53](VE-53.md), ME-80, [VE-90](VE-90.md) and [ME-87](ME-87.md) |
| 6d552f47 | 12,000 | 2: [VE-91](VE-91.md) and [VE-92](VE-92.md) |
