# Changed checks: the second independent review

A reviewer that wrote none of the code read every test, checker and model that was changed or deleted between e7dc1c75 and ba40b0a4. It follows [the first review](changed-checks-review.md).
All verdicts are model-labelled. It ran only simulator and unit tests, and no real nodes.

## Two fixes that made things worse

| Fix | Test | Result |
|---|---|---|
| [VE-93](bugs/VE-93.md) | `KeyStateTest.entryThatRelease041Superseded…` | The fix removed an acknowledged write in a merge, and the test passes without it. It is reverted, and VE-93 is open again. |
| [ME-91](bugs/ME-91.md) | `OldDiskAfterErasureTest` | Two lost disks lost an acknowledged write, and no health check failed. The exemption now compares incarnations, and both cases warn. |

A first test of ME-91 ran the old and the new disk in turn at one address, and passed. A restarted process reports its own predecessor, so the exemption applies only to a directory's first process.

## Cursors

The new section of a change feed cursor is compatible, by reading the code of 0.4.1. No released program was run.

- A saved cursor has a scan's slot or nothing where the marker would be, and no slot is `0xFFFF`.
- A proxy of 0.4.1 reads the marker as a clamped slot and a key of one byte, and ignores the rest. It uses only the `BLOCK` option, and forwards the original text.
- The Java client of 0.4.1 does not decode a cursor's content.

## Verdicts

| Check | Verdict | Reason |
|---|---|---|
| `ClientOperationsTest.delaysOnlyWritesBehind…` | **Looser; restored** | The second flush follows the reply by design, but the test allowed it earlier too. It now allows one before the reply. |
| `ValueCompressionTest` | **A weaker promise** | A node refused every malformed block. Now only a checksum guards the values after a dictionary's first, and a malformed one is acknowledged and read as zeros. That needs a faulty compressor, and [the design](compress-once.md) and the client's README state it. `DirectCommandsTest` now checks the limit of open dictionaries. |
| `FloorModelTest` | Stricter, then reverted | Its restart delay and its expected failure returned with VE-93. |
| `FlushSchedulerTest` for `CongestionControlTest` and `WriteBatcherTest` | Sound | The interval and its controller are gone. Deferred requests, silent nodes and congested paths have exact counts. No test models the queueing delay on a path that limits packets any more. |
| `PullCreditsTest` for `SourceWindowTest` and `UnacknowledgedBytesTest` | Sound | The bound of 8 MiB and the slow link keep their assertions. A slow store no longer shrinks the limit, [by design](starved-node.md), and the slow source takes 4 s instead of 2 s. |
| `PausedClientTest`, for the script of [CL-84](bugs/CL-84.md) | Sound | It failed with `MAX_STALL_TICK_COUNT` set to 0. One case of CL-75 now passes, and another is a new expected failure. |
| `ThrottledTransferTest`, `ProgressTest`, `ExchangeTest`, `UpgradeTest` | Unchanged | They pass. `UpgradeTest` failed until 27f01649 fixed the product. |
| `HandoffTest`, `OldWriteTest`, `FrameFuzzTest` | Sound | They follow a renamed message. |
| `SaturatedLoopTest`, `StoppedSourceTest`, `DowntimeTest`, `RunShippingTest`, `ChangeFeedTest`, `ErasedDiskTest`, `LossReports` | Stricter | Expected failures or excuses were removed. The simulated slice follows the server's own function. |
| `slow_disk_is_never_overdue.py` | Not verified | Its sync delay rose from 100 ms to 2 s. Only the simulator asserts that a node now keeps up at the lower delay. |
| `WorkingNodeTest` | Sound | Its disk syncs in 2 s instead of 300 ms. A new case asserts that the node keeps up at 300 ms. |
| `PartitionPullerTest`, `SchedulerTest` | Sound | The first doubles its keys and keeps the ratio. The second follows the new least rate of recovery. |
| `ClientOverloadTest`, `ClientDirectTest`, `MockCluster` | Sound | Their floods use many hash tags, since one tag now has a limit. A new test has the flood of one tag. |
| `ReplacementRule` | Sound | The exemption covers only attempts for a `LATEST` key, which are new. |
| `StatusCommandsTest`, `Scenario` | Sound | The two codes that block no restart are new. The fault tests turn `WRITES_SLOW` off. |
| `ExamplesIT` | Sound | The map example is deleted. The indexer uses the node's check of `Host`, which `HttpApiTest` covers only on a node. |
| `WriteFrameTest`, `ChangeFeedCommandTest`, `ChangeLogTest`, `HealthRulesTest` | Sound | A flag and an option became valid, a cache needs a restart, and an advice changed. |
| `replica_set.pml` | Sound, by reading | It gains the rule of ME-90, and no property changed. It was not run. |
| The promise check | Sound | It uses the shared harness, and no rule changed. Six of seven fleet values are now compressible, so its disks fill more slowly. |
| `ReleaseArchiveIT` | Sound | Its two tests of backups moved to another class with their assertions. |
| All others | Sound | They add cases or follow signatures. |

## Deleted reproducers

A script looked up every test that [the list](deleted-reproducers.md) names. One had moved to another class, and its row is corrected.

Ten random rows were compared with their records: BK-13, BK-38, BK-53, CL-12, CL-15, FE-4, ME-9, ME-70, ST-6 and VE-20. Nine record that the named tests failed without the fix.
The test in ME-9's row failed only on the first version of the fix. The one that failed without it became `twoNodesThatMoveTogetherLoseNothing`, which accepts data loss, because [ME-4](bugs/ME-4.md) later required that flag. The row now says so.

## Later changes

Each was checked by an engineer who did not write it.

| Change | Verdict |
|---|---|
| The promise check's values are compressible, except for every seventh. | As strict. Each value still has 256 bytes that depend on its sequence, and is compared whole. |
| The paging user of `UsersTest` has the pattern `?age:*`. | As strict. With a literal prefix, a page would no longer end at a foreign key. The assertions are unchanged. |
| `ForgedValueTest` and `ValueCompressionTest` expect a refusal, and `CompressedValuesTest` has no malformed block. | They asserted the zeros of VE-98, which a node no longer stores. The replacement had lost the fuzzing of blocks, the reason for each refusal and a control with a valid value, so those were added. No released build can have logged a malformed block. |
| `ReleaseArchiveIT` is split into three classes. | As strict. |
