# CK-2: Fifteen tests, oracle rules and verdicts were loosened or had exemptions

Status: partly fixed

**Found by** the independent review of weakened tests (a model), from the history of the tests.

**Cause.** After a failure, the check got a retry, an exemption or a longer limit, and the product stayed as it was.

| Item | What the check accepted | State |
|---|---|---|
| 1 | The oracle: a missing value with a TTL, after a hidden pause or after wrong clocks at an outage | **Narrowed.** A plain crash no longer counts. A hidden pause needs two resumed hosts, and excuses a missing value only until all members have met, unless one of the two stopped or stepped again ([VE-15](VE-15.md)). An outage ends when a host can measure it; a later crash or a removed host no longer extends it ([VE-11](VE-11.md)). |
| 2 | The oracle: a key that a cycle of replacements emptied | Removed with [VE-2](VE-2.md). |
| 3 | The oracle: expired values after repeated stops | **Narrowed.** A plain crash no longer counts. After repeated reboots or suspensions, the allowance covers only writes from before all members met again. Its length still counts from the cluster's formation, which is more than the unavoidable error ([VE-12](VE-12.md)). |
| 4 | The simulator: a final quorum read that fails for 15 s | Removed with [VE-9](VE-9.md). |
| 5 | The promise check: failed reads | Removed. A final quorum or range read is sent once, and every failed read under load is judged ([CK-3](CK-3.md)). |
| 6 | The demo: exit status 0 without promises 3 and 4 | Removed: `HOST_LIMITED` exits with 3. **The lower load on small hosts stays.** |
| 7 | A deleted test of a full disk | Restored. It showed two bugs ([ST-15](ST-15.md)). |
| 8 | The fault tests: only warm nodes are timed | **Partly restored.** `BackgroundWorkIT.restartWithoutAotCacheKeepsWritesFlowing` times the scenario that had missed the limit without the cache ([CK-4](CK-4.md)). The others keep the cache and 60 s of warm-up; `cold_cluster_misses_latency_limit.py` is the expected failure for that ([TI-7](TI-7.md)). |
| 9 | `UnavailableKeyTest`: 20 to 119 keys on an unordered connection | The 1,100 to 1,599 keys are back. |
| 10 | The promise check: any late answer after one slow `PING` | Removed. The 2 s restart only after an injected pause of that node, and exclude the generator's own measured stalls. |
| 11 | A slow full repair | The promise check's 300 s limit is back, and was met locally; its two old failures were on separate machines. The former 50 MiB/s are back as the **expected failure** `SchedulerTest.rebuildUnderLoadReaches50MebibytesPerSecond`, which measures 3.7. The scheduler gives routine work that share on purpose ([background-slices.md](../background-slices.md)), and changing it was not tried. |
| 12 | 60 s to abort a transfer to a failing disk, with a timeout of 5 s | The limit is 10 s, as for a full disk. The test passed with no further change; which earlier fix ended the delay was not traced. |
| 13 | The simulator: no write need succeed among nodes that report no stamp clock | **Narrowed.** A node that formed the cluster and kept its disk is never excused. New, erased and restored nodes still are, by their own report ([TI-9](TI-9.md)). |
| 14 | The promise check: no expiry at all under wrong clocks | The limit is the documented eighth of the TTL plus 2 s. Only its unit test has run, with no wrong clocks on real processes. |
| 15 | The simulated operator: `node remove` in place of a repeated `node replace` | It hid [ME-25](ME-25.md), which is fixed. The operator now switches only after a `node add` has cancelled the departure, when `node replace` itself advises that. |

**Tests.** With the stricter items 13 and 15, seeds 0 to 1,499 passed. For item 10, one run paused two nodes for 5 s each and declared only one pause. It reported the 61 late writes of
the undeclared node, and excused the 61 of the other. The old rule excused every write whose node was slow to answer a `PING`. `check.py --self-test` covers the rules of items 5, 10 and 14.

**Cost.** With external faults, a pause must be declared with `--outage`. Records of the earlier promise check cannot be checked again.

**Checks that a second reading found too loose** (the independent time-limit reviewer, a model).

- Fixed: `DiskSpaceTest.restoresHeadroomAlthoughOwnCommitsTakeEachTrialRelease` had left out the variant with a spare segment, which hid a bug ([ST-15](ST-15.md)).
- Fixed: the simulator's `Operator.readmitNode` accepted data loss for every address conflict, which hid [ME-27](ME-27.md). It now needs a reboot or suspension of another host, and a refusal by the data loss check.

`SimulatedHost` also counted a plain crash under a lowered wall clock as a loss of the stamp clock. That exemption is removed with [VE-20](VE-20.md).

**A further second reading** (the independent tester of the storage fixes, a model) accepted the edits to two scripts, and judged these looser than before.

| Check | State |
|---|---|
| `ThrottledTransferTest`: 16 s for an abort instead of 10 s | Now 6 s to the fence and 6 s after it, as that reading advised. The wait for the rate limit is not idle time. |
| `CatchUpTest` and `UpgradeTest` followed a constant of the product. | They have literal limits, and `UpgradeTest` also reads at its original time. |
| `large_multi_get_fails_keys.py` had lost its 300 keys on all nodes. | They are back, as `--many-tags`. |
| `deletes_of_tiny_values_free_nothing.py` wrote half as many keys. | The count is back, and its control is a case. |
| The fixed jqwik seeds never try new inputs. | Unchanged, since the default tests must be deterministic. With the seeds removed, all 21 properties passed 5 runs on f2f81f12. |
| The promise check excuses its generator's stalls without a cap. | It now excuses at most 2 s per write. `test_long_generator_stall_excuses_no_hang` failed before. |

**A reading of the later changes** (the independent reviewer of checks, a model) used reverted rules and planted bugs. It found the rules for clocks and `KeyOracle` as strict as in 0.2.0.

| Check | Verdict |
|---|---|
| A corruption ended the simulated cluster's healthy period. | Too loose. A planted stall failed 8 of 120 seeds with the old rule, and 2 with this one. The old rule failed 3 of 300 falsely. An allowance of 12 s replaces both, and failed 4. |
| `RestoreModelTest` used only the contexts of earlier releases. | Too loose. It uses both kinds again. |
| The simulated network no longer duplicates a write request. | Looser, and the old rule was wrong: a real resend is a new request. |
| A sequence check must succeed only if the same two replicas stay healthy. | Looser, and the old rule was wrong. A planted bug failed 65 of 100 seeds under both. |
| The simulated network resets a half-open connection. | Looser, and the old rule was wrong. |
| `CommandFuzzTest` allows more entries. | Looser, and the old bound needed the bug [VE-10](VE-10.md). |
| A script waits 300 s instead of 120 s for a healthy status after an upgrade. | Looser, and the old wait was wrong: one step of the watermark takes 150 s. A plain upgrade took up to 169 s. |

**A reading of the simulator's `Workload`, `KeyStateCodecTest` and `StalledPipelineTest`** (the developer of the checks, a model that had written none of those changes).

| Change since 0.2.0 | Verdict |
|---|---|
| `SUPERSEDED` no longer covered the direct attempt before it. | Too loose: the Java client still extends a quorum's refusal to that attempt. Restored under the client's present rule. It applied 884 times in 1,500 seeds of `RESTARTED_WRITERS`, and failed none. A coordinator that called every refusal permanent and a quorum's also passed 1,000 such seeds, so no planted bug has shown its worth. |
| A restarted writer begins with a delete only in the seeds with the deletes of 0.2.0, and its low sequences start 1 s later. | Correct. Other deletes are permanent, and the value has a TTL of 1 s. |
| The sequence check needs no read quorum to be judged, the final read is sent once, and writer floors excuse nothing. | Stricter |
| `KeyStateCodecTest` | It only gained tests and helper methods. |
| `StalledPipelineTest` stopped reading at the expected reply. | Too loose. It passed with a planted extra reply, and with a connection that never closed. It reads to the end of the stream again, and fails with each. |
| That test lost `peer.timeout_ms=60000`. | The simulated network has no such setting. The test now asserts its purpose: no peer connection closes. |

**A reading of the last changes** (the independent tester of the storage fixes, a model) accepted the oracle's rule for quoted refusals, which is looser if at most one owner was reachable and none stored the write, and the new timing of `BackupIT`.
`readsAKeyWithMuchMetadataInAPipeline` has stricter assertions, but no longer uses the real store. Three rollback scenarios now reboot their host, and their variants without a reboot were not kept.

**`KeyOracle` and the documented limits.** Three exemptions were wider than docs/guarantees.md, and are narrowed. Each has a case in `KeyOracleTest`.

| It excused | Now |
|---|---|
| A replaced value, once any member had been overdue and the successor's period was over | A member must still be overdue one absence timeout later. |
| Any retried value on an old disk or an overdue member | An acknowledgement of an attempt within that period counts. |
| A missing value, by a write that got `SUPERSEDED` | Only after an old disk or an overdue member. |

It still lets a higher sequence replace a lower one at any time after a fault, although the watermark ends that period.
