# CK-4: The long fault tests never passed whole, and default tests depend on timing or ports

Status: partly fixed

**Found by** the independent reviews of the journal and of weakened tests (models).

**How it showed.** Four runs of the 36 long fault tests on 8 cores passed 35, 34, 31 and 31. By reading, fourteen groups of default tests can fail without a bug.

| Part | State |
|---|---|
| The long fault tests | **Open.** 32 of 36 passed their first run, and 4 missed only the p99 limit. See below. |
| jqwik properties without a seed | Fixed: every property has one. They now try the same inputs in each run. |
| `DiskSpaceTest` | Two causes of its failures were bugs, and are fixed ([ST-15](ST-15.md)). It and `FullDiskModelTest` still use real threads. |
| Fixed ports in `FormatCompatibilityTest`, `TestSupport` and the fault tests | No change needed. Each reserves its ports with a bound socket, below the default ephemeral range. No run below failed on a port. |
| Real timers or deadlines in `PipelineTest`, `BackpressureTest`, `RespCommandsTest`, `WritePathTest`, `BenchRunTest`, the client's tests, `RotationIT`, `BackupIT`, `TrainIT` and the default fault tests | **Partly fixed.** See [the runs on two cores](#default-tests-on-two-cores). |
| About 1 seed in 100,000 takes minutes in the oracle's search | Not reached |

**Tests.** There is no expected failure for the suite itself. Its known misses have theirs under [TI-5](TI-5.md) and [TI-7](TI-7.md).

## Runs of the long fault tests

All 36 ran unchanged, one per Maven run; the soak did not. **None lost a write, answered wrongly, replied late or missed the 60 s of convergence.**
*Reserved* means 8 cores with no other work, and *shared* means 23 cores at load averages of 50 to 120. All runs shared the disk. Only 6 of the 36 ran on reserved cores.

| Commit | Cores | Passed their first run |
|---|---|---|
| 9b7f47c5 | Reserved | The restart that rebuilds 64 trees (also on 8ca1c0f2, an unpublished predecessor of 98db8dba), and the loss of all processes and one disk |
| 551b7725 | Shared | 1 Mbit/s, the stalled disk, the write through an old or empty directory, the suspended transfer target, the empty disk beside a lagging replica, the flipped bit in the log's tail, and the split in half |
| 9b7f47c5 | Shared | The other 23 that are not in the next table |
| 551b7725 | Reserved | The new 37th test, `restartWithoutAotCacheKeepsWritesFlowing` |

| Scenario | First run, on 9b7f47c5 | Second run, on 551b7725 | Trace |
|---|---|---|---|
| Random overlapping faults | Reserved: **51 ms** | Shared: **84 ms** | Both in phase 30, which is the first 0.2 s after a pause, a slow disk and a partition end together. It had 315 writes in the first run, and the peers were still cooled down. No other phase failed. Not fixed. |
| Triple fault | Shared: **54 and 75 ms** | Reserved: **573 ms** | In the first, the median was up to 4 times the baseline's, and the generator sent up to 100 ms late. The second had one stall of about a second, and under 25 ms in all other phases. An unrelated cluster on other cores stalled in the same second, so that was the host. |
| Replaced node | Shared: **59 ms** | Reserved: passed | 8 s early in the phase that starts a new node and fills it |
| Failing handoff | Shared: **64 and 100 ms** | Reserved: passed | The second of the kills, and later peaks whose cause was not found. The baseline was already 27 ms. |

The random scenario is not marked as an expected failure, because that would also hide its safety checks.

At a load average of over 100 on 32 cores, `UnavailableKeyTest` failed twice and `RangeCommandTest.seesTheEarlierWritesOfItsPipeline` once. The node answered `OVERLOADED`, because it was short of CPU time. Both now run their RESP connections on a simulated cluster, with the same requests and assertions, and each still fails when the mechanism that it guards is removed. `StalledPipelineTest` failed at a load average of 107, and now runs that way too.

## Default tests on two cores

The default tests of storage, the server, the client, the benchmark and the CLI ran once on 12269974, with two test JVMs and four busy loops on two cores that other work also used.
`TrainIT`, `ExamplesIT` and `ReleaseIT` were skipped. Four tests failed.

| Test | Cause | State |
|---|---|---|
| `readsAKeyWithMuchMetadataInAPipeline` | Its reads outlasted their real deadline. | Fixed. It is now `LargeMetadataPipelineTest`, in simulated time and without the retries of its warm-up. Both versions fail when the read budget grants nothing. |
| `BackupIT.restoreIntoAnotherShapeKeepsEveryVersion`, in 2 of 4 runs | `--timeout 3` was meant to end the backup after two kills, and expired before them. Only the second failure shows that, since the test did not print the command's output. It also killed after partitions 0 and 4, each of which is the third of four. | It uses `--timeout 15`, and kills after the first file. No assertion is removed. It then passed 2 of 2 such runs. |
| `CausalityIT.writeThroughRolledBackOrEmptyNodeIsKeptAsSibling`, in 1 of 5 runs | Its write got `UNAVAILABLE` from a node that had just started, and whose peer handshake had exceeded 3 s. | **Open.** A wait or a retry would let the node catch up first, and the test is about a write before that. |
| `NetworkPartitionIT.bothSidesOfPartitionAcceptWritesAndKeepThemAsSiblings` | 23 of the required 1,003 writes were accepted, and the client reported that it was short of CPU. Its checks of the load's history and of convergence passed. | **Open.** A throughput limit needs CPU time, and a lower one would be looser. |

**A partial run on 7daeba19.** Four scenarios ran at once on 16 shared cores, for 22 minutes. Of the first 14 tests, 13 passed. The random faults missed only the p99 limit, in five phases, with 59 to 160 ms.

**No complete run on the last commits of 0.4.0.** The triple fault and the intermittent stalls were started together, and stopped by an outer limit of 300 s before their verdicts. Both had passed their convergence check.

**A complete run on 147fbdf9.** Three scenarios ran at once for 50 minutes, beside other work, at load averages of 60 to 150 on 32 cores. 34 of 37 passed. The three others were not repeated on an idle host, so the load is only their likely cause.

| Test | Failure |
|---|---|
| `RandomFaultIT.overlappingFaultsLoseNothing` | The p99 exceeded 50 ms in 12 phases. Its checks of promises 1, 2, 3 and 5 passed. |
| `SlowHostIT.repairToNodeWithSlowDiskDoesNotSlowWrites` | The copies of 25,000 keys were unconfirmed at the 60 s limit. |
| `BackgroundWorkIT.restartThatRebuilds64TreesPerNodeKeepsWritesFlowing` | The copies of 30,250 keys were unconfirmed at that limit. |
