# CK-4: The long fault tests never passed whole, and default tests depend on timing or ports

Status: partly fixed

**Found by** the independent reviews of the journal and of weakened tests (models).

**How it showed.** Four runs of the 36 long fault tests on 8 cores passed 35, 34, 31 and 31. By reading, fourteen groups of default tests can fail without a bug.

| Part | State |
|---|---|
| The long fault tests | **Open.** Nobody has run the suite on this code. It needs about 2.5 hours on 16 idle cores. [VE-9](VE-9.md) has one pair of runs of a single scenario. |
| jqwik properties without a seed | Fixed: every property has one. They now try the same inputs in each run. |
| `DiskSpaceTest` | Two causes of its failures were bugs, and are fixed ([ST-15](ST-15.md)). It and `FullDiskModelTest` still use real threads. |
| Fixed ports in `FormatCompatibilityTest`, `TestSupport` and the fault tests | Not reached |
| Real timers or deadlines in `UnavailableKeyTest`, `PipelineTest`, `BackpressureTest`, `RespCommandsTest`, `WritePathTest`, `BenchRunTest`, the client's tests, `RotationIT`, `BackupIT`, `TrainIT` and the default fault tests | Not reached as a group |
| About 1 seed in 100,000 takes minutes in the oracle's search | Not reached |

**Tests.** There is no expected failure for the suite itself. Its known misses have theirs under [TI-5](TI-5.md) and [TI-7](TI-7.md).
