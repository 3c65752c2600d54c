# Changed checks: the independent review

A reviewer that wrote none of the code compared the checks of release 0.4.1 (5397ad92) with those at a7b7b8e6. It read the lists `changed-checks-*.md` and the diffs.
All verdicts are model-labelled. It ran only simulator and unit tests, and no real processes.

A change is *sound* if its mechanism is gone and its promise is still tested, or if [the contract](merge-rule.md) withdraws that promise.

## Behaviour that is weaker than 0.4.1 beyond the contract's stated costs

The first five follow from the contract's rules, but its list of costs does not name them. The others do not follow from it.

| Behaviour | In 0.4.1 | Evidence |
|---|---|---|
| With correct clocks, an expired unconfirmed value can be shown after another read has hidden it. A hint of it also lasts longer by its time as a hint. The stated cost is only lateness by downtime. | Fixed | [VE-83](bugs/VE-83.md), VE-86; `ExpiryRule` |
| A backward step of all wall clocks shows a value that had just expired. | Never shown again | [VE-43](bugs/VE-43.md), two expected failures in `DowntimeTest` |
| While a member is down, wrong wall clocks delay an expiry by their whole error. | An eighth of the TTL and 2 s | `ExpiryRule.mustHaveEnded` has no other bound. |
| A retry of a replaced value without a TTL can be shown after its successor's period, for a while or for good. | Never shown | `WriteRuleTest.retryAfterThePeriod…`, [the oracle](oracle.md#a-late-retry-can-be-shown-and-then-removed) |
| After a jump of two nodes' clocks, their first attempt can stay beside its successor, not only a retry. A lag at the write and fast wall clocks at the read together hide a value early. | Needed a lag or an outage | By reading `StampOrder` and `ExpiryRule`; not run |
| Two clusters with unequal clocks keep a replaced value or replace a restart. The design advanced the clock at the upgrade and the code does not, so every upgraded cluster with an earlier outage has such a clock. | Mostly right | [BK-86](bugs/BK-86.md), six expected failures |
| After a rollback that repeats stamps, a standby skips a new write without a writer. | Kept | [BK-84](bugs/BK-84.md) |
| A saved context of 0.2.0 can let a replaced restart return. | Impossible | [VE-93](bugs/VE-93.md) |
| An erased or corrupt disk can raise `POSSIBLE_DATA_LOSS`, which expires cursors and backup chains. The contract allows that only for a rollback or a clone. | No report | [ME-91](bugs/ME-91.md). [The oracle](oracle.md#wrong-guesses) met corruption in 1 of 3,550 seeds. |
| Quorum reads fail for 5 s when a pair rejoins under slow wall clocks. | No or 2 s of failures | [VE-94](bugs/VE-94.md) |
| A catch-up stalls after a readmission in 12 of 12 timings. | 8 of 12 | [ME-90](bugs/ME-90.md) |

The clock's journal says that two outages can expire a cursor needlessly. That did not occur in 14 histories, of which `RepeatedOutageTest` keeps three.

Four changes belong to other decisions, and the changelog states them. The upgrade is not rolling, and an incomplete backup of an earlier release cannot be resumed. A client whose link is too slow sheds, and older clients use coordinators.

## Verdicts

| Group | Verdict | Reason, and what the review changed |
|---|---|---|
| `KeyOracle` and its rules | Sound, and mostly stricter | Its judgements use requests, answers and injected faults, and no node's state. It copies documented constants: the rounding of a period, the 2 s offset and the slower rate. It accepts the first five rows above, which are wider than the stated costs. `checkDelivered` had no planted error, and now has one. |
| `ClockHistory` | Sound, with little evidence | It has no unit test, so only [planted errors](#planted-errors) show that its bounds are tight. `CLOCK_JUMP`, `FAST_CLOCKS_AT_READ`, `OLD_DIRECTORY` and `PURGE` were needed in none of the 300 seeds of CI. |
| `FeedConsumer` and `LossReports` | **Too loose; narrowed** | The node's own warning excused an expired cursor, and any earlier loss of data excused that warning. That hid ME-91. It now needs a clone, a rollback, corruption, or the ring change of ME-91. It still cannot tell a late revelation from a timely one, which only `ChangeFeedTest` and `LateRollbackTest` check. |
| `tools/promise-check` | Sound | It is stricter on periods. Its three looser checks follow from the rules for retries and for hiding. |
| `weir bench` | Sound, but **unlisted** | The history checker is unchanged. The read-back no longer counts for promise 5, and still fails promise 1 if a key stays unreadable. `benchmarks/fleet` reads back only a sample, as its README says. Above 256 partitions, a slow partition is averaged with its group, which no verdict uses. |
| The guarantees | **Four statements restored** | The page had dropped the overlapping read after `SUPERSEDED`, the order of a writer's contexts, the dry run's refusal and any number of resumed nodes. No decision withdrew them. |
| Restarts: `LateMarkerTest`, `EndedSequenceTest`, `OldWriteTest`, `CopyMergerTest` and 13 scripts | Sound | They required the withdrawn promise or preserved copies. Their histories remain with the new outcome, and several restarts must now get `OK`. |
| `FloorModelTest` | **Narrowed to pass; restored** | The history is now an expected failure of VE-93. |
| Hidden pauses, from "shown" to "stored" | Sound, but **wider than the cost; tightened** | The cost is early hiding *by the pause*, and these tests allowed any. `HiddenPauseModelTest` now also requires each value until its TTL less the earlier pauses and 1.1 s, and passes. Its grace period had been lowered without a record, which makes it stricter. |
| Other clock tests | **Two weakened; restored** | A wait of 25 s had hidden the backward step (VE-43), and a wait for a catch-up the failing reads (VE-94). Both are expected failures now. The changes for retries and unconfirmed values are stated costs. |
| The scripts of VE-83 and VE-86 | Correctly recorded, but not a stated cost | The measured 38 s are the TTL, the downtime and 3 s, so the lateness is within the cost. The return after a read has hidden the value is not. |
| `catchUpFinishesIfTheSourceStopsBeforeItsCheck` | **Not sound; restored** | `SourceCheck` is gone, but a catch-up must still finish. `StoppedSourceTest` passes with three nodes, and is an expected failure of ME-90 with five. |
| Late rollbacks | Sound | A late revelation is a warning by the contract. The script of ME-89 was deleted while its bug was open, so `ReplacedPeerTest` now checks its remaining symptom. That passes, and fails on 0.4.1. |
| Mixed releases and upgrades | Sound, with **less coverage** | No script now runs the Java clients of 0.2.0 to 0.4.0 under load, kills a node during an upgrade, or changes addresses in one. That was not restored. |
| Restores and links | Sound where the contract decides; **two checks restored** | `OriginModelTest` had lost all unequal clocks. It has them again for writes without a writer and for a writer without a TTL, and passes. The dropped case of BK-86 is an expected failure. |
| The store's replay | **Weakened; restored** | Writes without a context are still logged before their lookup, but two changed tests of `ReplayTest` no longer reached those records. Both histories are back with such writes, and pass. |
| Handoff and pulls | Sound | The looser bounds are on costs, and scale with the page size. The added second in `refusesHintsOfNodeRemovedByForce` avoids a safe refusal that is not its subject. Without it the test fails, and why 0.4.1 did not is unknown. |
| The Java client | Sound | The deleted tests concerned the share of direct requests. `pausedReplicaMissesNoWriteBeyondItsWindow` repeats until one round succeeds, so it misses an intermittent failure. |

## Planted errors

Each error was planted in a copy of the production code. The random simulation ran 60 to 100 seeds of each fitting profile. The first two rows used all profiles.

| Error | Random simulation | Directed test, where one was run |
|---|---|---|
| The grace period is halved. | Found in seed 11 | |
| The period is 8 s too long. | Found in seed 12 | |
| A write records no observed removal. | Found in seed 1 | |
| Wall time alone hides a value. | Found in seed 1 | |
| The stamp clock alone hides a value. | Found in seed 12 of `WRONG_DOWNTIMES` | `DowntimeTest` fails. |
| Every write is unconfirmed. | Found in seed 59 | |
| No downtime is counted. | Found in seed 59, once power losses lasted longer | `DowntimeTest` fails. |
| No write is unconfirmed. | **Missed** in 160 seeds of two profiles | `LaggingStampTest` fails. |
| An observed removal ignores the stamps. | **Missed** in 100 seeds | `WriteRuleTest` fails. |
| A replay ignores refusal records. | Not applicable | `ReplayTest` and `WritePathTest` fail. |

So the random simulation is weak on the rarer clock rules, and the directed tests must stay. [Its author's planted errors](oracle.md#planted-errors) agree: five remain undetected, and a missing unconfirmed flag took 97 seeds.

## Two later reviews

Two more reviewers (models) read the changes after a7b7b8e6 and those of the replication stream. They ran no test.

| Finding | Outcome |
|---|---|
| The random simulation excused a loss warning after corruption, which the contract forbids. | The exemption is removed. The case belongs to [ME-91](bugs/ME-91.md), and has no directed test. |
| [VE-97](bugs/VE-97.md) was marked fixed although one timing remained. | The write records the clock's state with its stamp. |
| Three expected failures accepted any exception. | They accept only an `AssertionError`. |
| The test of [BK-60](bugs/BK-60.md) permits one full listing of the hints. | Its reproducer still passes, so the weaker test stays. |
| `RunShippingTest` lost its case of a page with unsorted keys. `ReceivedPage` still refuses such a page. | Open: that guard has no test. |
| `PartitionRepairTest` allows 50% of the keys in flight instead of 20%, and `HandoffTest` waits one second longer for an unknown reason. | The first follows the larger pages. The second was not investigated. |
