# The simulator's oracle for one merge rule

## Problem

The oracle of release 0.4.1 had grown with the code that it checked. It knew preserved copies, restart flags, the watermark's lag and the
replies that a coordinator had received, and it excused VE-15 and VE-53 by name. Its TTL tolerance of 5 s exceeded a third of the
simulated TTLs, and after a standstill it demanded no expiry at all. It could not be an independent check of the new rule.

## Design

`KeyOracle` asks two questions of each pair of attempts: *may* one replace the other, and *must* it? `ReplacementRule` and `ExpiryRule` answer them from
requests, answers and real time. Faults enter only as `ClockBounds`, which `ClockHistory` derives from what was injected.

**Relaxations.** Each check first runs as if clocks and disks were ideal. If that fails, it runs with all of the nine `Relaxation` values, and then drops
them one by one to find those that the answer needs. A run prints those counts. The checks take 3% of a seed's CPU time, and `ClockHistory` another 3%.

**Clock faults.** Three options were considered.

| Option | Verdict |
|---|---|
| After any clock fault, check no TTL key, as the abstract model does | Rejected. Most seeds have a reboot, so it would be much looser than 0.4.1. |
| An interval for each request's absolute stamp | Rejected. After one jump of 70 years all intervals overlap for ever, although two later writes share the jump. |
| **Errors relative to a reference clock, which is rebased whenever all hosts are connected** | **Chosen.** Only the faults between two requests widen their bounds. |

Reading the nodes' clocks would have been exact and simple, but would have excused every bug of the clock.

On the rules of 0.4.1 the new oracle rejected 124 of 400 seeds. The messages were those that the contract predicts: a retry without its TTL,
`SUPERSEDED` after a period, and late expiry.

## Wrong guesses

- I first required an `OK` value to be hidden by its copies' uptime under any wall clock. Only an unconfirmed copy stores its uptime. A confirmed one waits for both clocks or
  the horizon, so slow wall clocks can delay it without a small bound while a member is down. That is rule 6 as approved, and is now in the guarantees.
- I assumed that connected hosts have confirmed clocks. In a cluster of over 9 nodes that takes the first saved floors, about 5 s.
- I took a warning of a possible loss for false unless the node had had another disk. A recovery that finds corruption can raise it too (1 seed in 3,550). The checker excused that briefly; a review found that the contract forbids it, so it is part of [ME-91](bugs/ME-91.md) and fails the seed.
- Two deletes with one sequence are one write to a node, also for the removal that a higher sequence causes (1 seed in 2,100).

## A late retry can be shown and then removed

Deriving *must* for rule 3 gave this history. A value without a TTL gets `OK` on replicas A and B. A higher sequence with a TTL gets `OK` on B and C, so only B sees both.
After that period, a retry of the value gets `OK` on A and C, and a quorum read of those two shows it. B's record then removes it.

The abstract model's oracle called that read a violation, and a directed run of the model produced it. Its 240,000 random histories had missed it, because it needs three particular pairs of replicas.
It takes a replica that misses a write for a whole period, and a retry as late. Preventing it would need the first stamp of every entry, which is the rule that lost acknowledged retries.
The contract calls the retry a new write, so the read is right, and the removal is of a value that its writer had replaced. The guarantees state it, and both oracles require the removal only once the replicas have synced.

## Bugs found

| Seed | Cause | Rate |
|---|---|---|
| 159 | `ContextEntries.addsEntry` took a key's own entry for a new one if a retry had raised its bound. A write with a writer and a context got `OVERLOADED` in a healthy cluster. | 7 in 1,000 |
| 800000087 | The simulated store's range reads ignored the age of an unconfirmed copy. The real store did not. | 6 in 1,000 |
| 800100449 | A restart began at the end of the latest time bucket, so quick reboots put the clock 3 s ahead of right wall clocks. | 1 in 3,000 |
| 110452 | The open remainder of [VE-57](bugs/VE-57.md): three of a write's four witnesses had full disks, and the fifth holder was healthy but no witness. The oracle does not excuse it. | 1 in all runs |
| 900130107, 900140207 | The open [FE-28](bugs/FE-28.md), by its trace: a rollback by 0.6 s, another erased disk, and a consumer that paused across both. It is not excused either. | 2 in 1,750 with consumers |
| 1000140238 | [VE-97](bugs/VE-97.md), fixed since | 1 in all runs |

The seeds are those of the commits on which they failed.

## Runs

Each run has new seeds of all families: the plain ones, a quarter as many each with restarts, consumers and tiny limits, and a fortieth of `FENCES`.

| Commit | Seeds | Failures |
|---|---|---|
| 5e86d572 | 3,550 | 800100449; 100693, an error of the oracle |
| 693363bb | 3,550 | 110452 |
| da00d3c8 | 1,775 | None |
| 0f350529 | 1,775 | 900130107 |
| 5f64a5a0 | 1,775 | 900140207, 1000140238 |

No answer needed `PURGE` or `SLOW_CLOCKS_AT_WRITE` in the last four runs, so only `KeyOracleTest` exercises them there.
`tools/promise-check/check.py --rate 200 --generators 1 --seed 1` passed all its checks on real processes at 3ab40bb1, with 117,000 answered client writes.

## Planted errors

Each error was planted alone in the real code. The count is the number of seeds, from 0 on, up to the first failure. Without a profile, a seed draws any.

| Part | Error | Seeds |
|---|---|---|
| Join | The first attempt keeps its TTL. | 3 |
| | The lower removal time wins. | 2 |
| | A higher sequence removes a write for that write's own period. | 85 |
| | A superseded entry is dropped. | 12 |
| | An absorbed write leaves no tombstone for repair. | Not in 250; 7 of `DIVERGENT_RETRIES` |
| | The first attempt keeps its stamp. | **Not in 300** of `DIVERGENT_RETRIES` |
| | A retry does not inherit a superseded attempt's longer TTL. | **Not in 300** of `DIVERGENT_RETRIES` |
| Context | It covers hidden values. | 77 |
| Admission | A covered write is acknowledged. | 1 |
| | No observed removal | Not in 250; 2 of `LATE_WRITES` |
| | The observed removal includes later writes. | **Not in 250, or in 300** of `DIVERGENT_RETRIES` |
| | No floor or watermark refuses a write. | **Not in 250, or in 300** of `SUSPENSIONS` |
| Period | It has no grace period. | 1 |
| | It is doubled. | 13 |
| | That of a writer's delete is finite. | 12 |
| | A write's minimum timestamp stalls while a member is down. | 13 |
| Expiry | Wall time alone hides. | 4 |
| | Wall time alone frees. | 4 |
| | The cluster clock alone hides. | Not in 250; 13 of `WRONG_DOWNTIMES` |
| | No write is unconfirmed. | Not in 250; 97 of `LAGGING_CLOCKS` |
| | Collection ignores the measured age. | Not in 250; 139 of `WRONG_DOWNTIMES` |
| | An unconfirmed copy has no age of its own. | **Not in 250, or in 300** of `LAGGING_CLOCKS` |
| Clock | Downtime is not counted. | Not in 250; 60 of `DOWNTIMES` |
| | It is counted twice. | Not in 250; 171 of `DOWNTIMES` |
| | The higher estimate counts. | Not in 250; 103 of `DOWNTIMES` |

The first pass missed 11 of its 23 errors. That led to four changes, which the counts with a profile include:

| Change | Effect |
|---|---|
| Clients retry an idle key's value around the end of its successor's period. | The observed removal is checked. Before, later writes explained every absence. |
| Retries change their TTL, and the convergence check compares removal times. | The missing tombstone fails convergence. |
| Half of the power losses of all hosts last for up to 20 s. | Uncounted downtime took 60 seeds, and 234 before, although the profile changed too. |
| The oracle allows a jump only if two starting hosts have fast clocks. | The higher estimate is detected. It had been excused. |

Five errors remain undetected. The reasons are by reasoning, and their scenarios are the next ones to add.

- The first attempt's stamp matters only if that attempt is in the last seconds of a period that a replica has missed. Rule 3 excuses the retry of an earlier one, and the simulated periods are only 6 s.
- An inherited TTL only prolongs a value, which the contract allows but does not require. The join's law tests are its check.
- An observed removal of later writes needs a client write that is delayed for its whole period, and the floor refuses one after 2.5 s unless the replica lags.
- A write below the floor must arrive after a collection, with all its copies delayed, and no simulated delay exceeds about 4 s. `watermark.pml` and the merge model have that mutant.
- The simulated store knows the uptime of each key, which hides an unconfirmed copy as well. The real store knows it only per file.
