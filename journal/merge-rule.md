# One merge rule

## The problem

Release 0.4.1 tried to keep a restarted sequence that had got `OK` from an older, unacknowledged higher sequence, and also to let an acknowledged higher sequence remove a late retry.
Each pass of fixes found about as many bugs as it closed. The 464 bug files were model-labelled by cause:

| Cause | Bugs | Since 0.4.0 | Known issues that lose data or answer wrongly |
|---|---|---|---|
| Restart without `EPOCH` | 31 | 25 | 9 |
| Exact expiry under clock faults | 39 | 10 | 5 |
| Order of restored values | 43 | 23 | 10 |
| `DATA_LOSS` reports | 26 | 21 | 3 |
| Collection and contexts | 37 | 16 | 4 |
| All others | 288 | 156 | 5 |

The merge itself read no clock. The rules around it tried to separate equal histories. A collected key equals one that was never written, so "5 is unacknowledged, 6 is collected,
4 is written, 5 arrives" must end like the same history without 6. `LateMarkers` and `HolderCheck` sought different results, and asked every holder whether 5 had been acknowledged. A node that is down cannot say.

This file covers the state, the join, contexts, admission and collection. The clock and the restore have their own.

## Options

Counts are failing histories of 20,000 in the [model](../model/README.md#merge-rule).

| Option | Users see | Verdict |
|---|---|---|
| A. The order of sequences is permanent. | Any restart needs `EPOCH`. | Rejected. A collected key still acknowledges a restart, which an uncollected copy then removes: 148 losses. |
| B. An ended write removes nothing. | A late hint leaves its predecessor visible. | Rejected: 90 revivals, and the merge reads a clock. |
| **C. A write covers the lower sequences that are stamped up to its own fixed bound.** | One table of periods, without exceptions | **Chosen.** |
| D. It covers only those within the grace period. | A late lower sequence is a sibling. | The only option that keeps every acknowledged restart. But 792 histories revive a replaced or deleted value, and keys without a TTL come to depend on clocks. |

C withdraws one promise: an old, unacknowledged higher sequence with a longer period replaces a restart that got `OK`. That occurred in 22 of 20,000 histories.
[The data model](../docs/data-model.md#how-long-a-key-remembers-a-write) states the contract, and [the core's README](../weir-core/README.md#the-state-of-a-key) the state.

## What the model found

| Counterexample | Change |
|---|---|
| An attempt just before a bound is covered. Its retry is acknowledged just after, and the join keeps the first stamp. | The latest attempt wins. 0.4.1 made the restart wait for the watermark instead. |
| A value without a TTL is replaced by one with a short TTL, and then retried. With the join alone, the retry is a new write. | A replica that admits a write also removes the writer's lower versions that it holds, as a context would: the *observed removal*. |
| A delayed request with an ended higher sequence then removes a restart on arrival. | The observed removal spares versions that are later than the write. |

## What the Java code added

**Bounds are rounded, and the first model's were not.** It ordered the lifetimes of a dot by their bounds. A long period is rounded up further than a short one, so an attempt with a higher bound
can expire before an acknowledged retry with a shorter TTL. With rounding and retries that change their TTL, that order hid a value early in 45 of 20,000 histories. Ordering by the expiry stamp,
and joining the bound separately, gave 0. The old order is the mutant `highest_bound_wins`.

The new order was then not associative: 4,584 of 6.1 million triples differed in the lifetime of a superseded entry. Such a lifetime matters only if a later attempt can inherit it, so the join
drops it once its expiry stamp is at most `removedUntilMs`. That also keeps contexts and old entries free of it.

| Question | Options | Choice |
|---|---|---|
| Where does an entry live? | One object for each dot; or the vector and versions of 0.4.1 | The old containers. An entry's default removal time is its bound, so a state's vector is its context, and old rows keep their bytes and hashes. |
| Which attempt gives the lifetime? | The one with the highest stamp, which needs no lifetime in a superseded entry | Rejected by reasoning: a retry with a shorter TTL would cut an acknowledged one. |
| | The TTL in the dot's digest, so that all attempts have one TTL | Rejected by reasoning: a retry across the upgrade, or with the remaining TTL, becomes a sibling. |
| Which stamp does an entry keep among attempts with one bound? | The latest | Tried, and three tests failed: the writer floors of 0.2.0 and the rules for origins expect the earliest. It stays the earliest. |
| Which versions does the observed removal take? | Stamp at most the write's stamp, as in the model | Stamps of two coordinators can be out of order by their skew. The code compares the held minimum write timestamp with the write's stamp, which allows 2.5 s. |
| Does a context carry a lifetime? | Yes, as in the model | No. A context of writers is not signed, and could give a later attempt any times. |
| Does a refusal with a later bound still count for no quorum? | Delete `isOutlasted` | Kept. Such a write can get `HINTED` with the refusing replica as a copy, and its longer period must then be on two disks. |

**A stored value can get a later expiry time without new bytes,** when it inherits the lifetime of a superseded attempt. Segments are deleted by the expiry times of their values, so the
index now extends that range. Without it, `RetryStorageTest` loses the value, both in a log segment and in a run.

**A replay must know what it replays.** Admission now changes a delta, so a client write that was logged before its lookup has its own record type. Records of earlier releases are replayed by
`Format4`, the old merge, since the new one would extend the TTL of each logged retry.

**Two mistakes were found after the first version.** The check for unreplicated context entries took a state's own partly removed entry for a new one, and refused every write with a writer
and a context (simulator seeds 159 and 194). The decoder accepted a version beside a superseded entry (the fuzz test).

## What stays for old data

Writers under foreign origins and branches are not folded into one actor, since that could remove a visible value. `OriginRules` is the write path's only entry to their rules, and
`PreservedCopies` is what remains of `LateMarkers` and `ReplacedOriginals`. They are in the `version` package because reads and collection call them.

Three imperfections concern only such data:

- An entry that a restore of 0.4.x limited can outlive its cover bound. An attempt beyond that bound wins whole, as in 0.4.1, so three such attempts can join to different lifetimes until the replicas sync.
- A hinted retry no longer extends a preserved copy. A retry that a replica admits does.
- A writer floor of 0.2.0 drops the superseded entries below an entry that it drops. 0.2.0 accepted no restart before the watermark, so those had been superseded by that entry. Now a restart can be among them,
  if it is written and deleted between the end of a 0.2.0 write's period and its collection, and a context of 0.2.0 with such a floor arrives then (`FloorModelTest`, seed 736). An old copy of the restart can then return.

## Cost

CPU time and allocation of `WriteRule.decideWrite`, in one JVM that mixes all five cases over 4,096 keys. Times are the range of three alternating runs, each the best of 12 rounds.

| Write | 0.4.1 | Now |
|---|---|---|
| New key | 86 to 107 ns, 24 B | 19 to 28 ns, 24 B |
| Higher sequence over one version | 197 to 210 ns, 24 B | 40 to 56 ns, 24 B |
| Duplicate | 308 to 319 ns, 24 B | 144 to 173 ns, 24 B |
| Retry with a later stamp | 853 to 972 ns, 520 B | 604 to 670 ns, about 770 B |
| Higher sequence beside three siblings | 2.3 to 2.5 µs, about 1,000 B | 2.2 to 2.5 µs, about 730 B |

A retry of a history record now stores its value again. Before the next checkpoint it still goes to a compressed run. After it, the key becomes an index row (`RetryStorageTest`). The share of such retries under faults was not measured.

The change deleted 2,375 lines of production code and added 896, of which about 330 replay old logs and read preserved copies.

## Evidence

- `JoinLawsTest` checks idempotence, commutativity, associativity, the set specification and invisible collection on every state of three sequences with three stamps and three TTLs. It also checks the laws on 20,000 random triples with rounded bounds, trailing stamps, unconfirmed writes and imports.
- `model/merge/check.py --full` passes with rounded bounds: 1,797 states, 240,000 histories and 24 mutants.

| Known issue of 0.4.1 | Outcome | Test |
|---|---|---|
| VE-63, a retry stays after a retried delete | Gone | `EndedSequenceTest.retriedDeleteRemovesTheRetry…`, unchanged |
| VE-81 | Gone | `EndedSequenceTest.hintedDelete…ThatNoPeerCanDetect`, unchanged |
| VE-90 | Gone | `CatchUpFloorTest`, unchanged |
| VE-64 | Gone, because nothing is preserved | `OrphanSequenceTest.hintedContextOfTheRestart…` |
| VE-88, VE-78, the limit of VE-63 | **Redefined, not fixed:** the restart is replaced | `EndedSequenceTest`, `OrphanSequenceTest` |
| VE-91 | **Redefined, not fixed** | `SupersededRetryTest` |

The contract also redefines bugs that 0.4.1 had fixed: VE-7, VE-51, VE-54, VE-62, VE-76, VE-77 and VE-79. On real processes, the scripts of VE-7, VE-51 and VE-62 failed as the contract predicts.

## VE-10

Both rows stay. No design below was built, since none is sound and also better than the limit.

**A context omits the superseded entries of all but 256 writers.** A replica that missed a replacement keeps that value until the replacement arrives.

| Design | Why not |
|---|---|
| All entries in the token | 512 writers exceed an HTTP header ([VE-10](bugs/VE-10.md)). |
| A digest of the omitted entries, which the coordinator expands | Only the node that served the read may have them. If it is down, the write must be refused, which is worse than a sibling that goes away. |
| The shown version stands for all that it replaced | A replica that lacks that version does not know what it replaced. |
| A quorum read waits for its read repair | Sound for quorum reads, but not for `STALE` ones, and one more wait in a read. |

The omitted value was not shown by that read, and its replacement is on no quorum. No acknowledged write is lost or revived.

**A key refuses new writers at 16,384 permanent entries.** The contract makes the period of a value without a TTL infinite, so the key must remember every such writer.
Only storage outside the key's state can lift the limit, and a join would then need a second lookup on every path.
