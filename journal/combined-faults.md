# Faults in combination, and an oracle without exemptions

## The problem

Release `30fd6d2` passed 101,500 seeds, and reviews then reproduced a dozen lost writes and wrong answers in it. More seeds would have
found none of them, for three reasons:

- The faults stayed inside the design's assumptions: one wrong clock, only rollbacks that peers could detect, no operator command after a
  lost disk, and no retry later than 2 s.
- The checkers exempted what the documents called caveats, such as a value that was sent again after its delete.
- The simulated store was stricter than its contract. It always returned values, and checked each write before it answered.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How the oracle knows what is forgotten | Two relations between attempts, *may replace* and *must replace*, from true time and the injected faults | Reading the nodes' clocks or watermarks, which would share their bugs |
| Restarted writers | The same oracle, on any key | The separate workload with its own rule, which had no contexts and no mixed TTLs |
| Durability | Audit the disks for every acknowledged write of a key, throughout the run | A check at the acknowledgement alone. With it, the discarding sweep failed 0 of 600 seeds; with the audit, 4 of 800. |
| Deep sequences | A few scripted faults with random parameters, inside the random run | Independent draws alone. A rollback during a partition failed 1 of 400 seeds; with `ISOLATED_PAIR_LOSS`, 31 of 600. |
| The real store on a simulated disk | Not built | Its threads and RocksDB are not deterministic. |

## Rates on the release

Each row ran one profile alone on the release's code, while the simulation was being written. Most ran without TTLs, and all ignored the
release's answers to a forgotten sequence, so that one bug did not hide another. A failure is attributed by its profile and message; only
a few were traced. In a run of all faults, a profile has one seed in 19.

| Bug | Profile | Failed seeds | Seeds |
|---|---|---|---|
| A read of omitted values stops the node | `LARGE_VALUES` | 1 | 300 |
| Writes fail after a clock error | `WALL_CLOCKS` | 126 | 400 |
| `HINTED` writes are discarded after a clock error | `WALL_CLOCKS` | 79 | 400 |
| The sweep discards an acknowledged value | `UNSAVED_BLOBS` | 4 | 800 |
| An overwritten hint loses its context | `LONG_OUTAGES` | 3 | 500 |
| A removal bans the last copy (missing after convergence) | `LAST_COPIES` | 14 | 400 |
| A rolled-back replica answers quorum reads | `PARTITIONED_ROLLBACKS` | 31 | 600 |
| A clone gives two quorums | `CLONES` | 54 | 400 |
| A clone gives a false `DATA_LOSS` | `CLONES` | 284 | 400 |
| A late retry revives a value | `LATE_WRITES` | 173 | 400 |
| A lower sequence shows after a value without a TTL | `RESTARTED_WRITERS` | 120 | 400 |
| An acknowledgement before the lookup loses the write | `RESTARTED_WRITERS` | 1 | 300 |
| Writes are expired after a suspension | `SUSPENSIONS` | 35 | 400 |
| A restored replica returns a late write | `RESTORED_WRITES` | 0 | 3,100 |

The last one was not found. It needs a delete, a late write on an isolated node and a restore within windows of a few seconds; the
estimate is one seed of that profile in 10,000. Its result, a deleted value that shows again, is what the late retry checks.

## Bugs put back into the new code

Each was compiled over the product alone.

| Change | Profile | Failed seeds | Seeds |
|---|---|---|---|
| A replica collects before it decides to omit values | `LARGE_VALUES` | 2 | 400 |
| Stamps are wall time | `WALL_CLOCKS` | 90 | 100 |
| Stamps follow wall time forwards | `WALL_CLOCKS` | 62 | 400 |
| The watermark does not wait for hints | `LONG_OUTAGES` | 1 | 400 |
| A forced removal checks nothing | `LAST_COPIES` | 33 | 400 |
| A peer's memory proves a disk intact | `PARTITIONED_ROLLBACKS` | 44 | 400 |
| A clone's address is not checked | `CLONES` | 9 | 400 |
| Permanent markers are collected | `LATE_WRITES` | 11 | 400 |
| An uncollected marker covers any horizon | `RESTARTED_WRITERS` | 28 | 400 |
| A suspension goes unnoticed | `SUSPENSIONS` | 10 | 400 |
| A delete has no grace period | `RESTORED_WRITES` | 0 | 400 |
| The same | All faults | 1 | 600 |

The watermark's own lag is about as long as the shortened grace periods, which hides the last change in most seeds.

### The remaining findings

A later build, with the faults that [superseded-writes.md](superseded-writes.md) and [orphaned-writes.md](orphaned-writes.md) added. Each row ran seeds 0 to 599 of one profile.

| Change | Profile | Failed seeds | First |
|---|---|---|---|
| Fallbacks accept stamps from slow clocks, which replicas then discard | `WALL_CLOCKS` | 340 | 2 |
| A restarted replica discards an old value that its source has replaced | `UNSAVED_BLOBS` | 7 | 1 |
| A hint loses its context when it is overwritten after 12 s | `LONG_OUTAGES` | 6 | 18 |
| A forced removal finds no risk | `LAST_COPIES` | 59 | 1 |
| A rollback of any length keeps its evidence | `PARTITIONED_ROLLBACKS` | 69 | 13 |
| Only a rollback of at most 10 writes does | `PARTITIONED_ROLLBACKS` | 15 | 13 |
| A write that arrives after its delete leaves no marker, and a restored disk returns it | `RESTORED_WRITES` | 20 | 42 |
| The control for that row: with the marker, and with neither the orphan check nor an erased disk | `RESTORED_WRITES` | 0 | |
| No orphan check | `RESTORED_WRITES` | 10 | 5 |
| No sequence check before a context | `LATE_CONTEXTS` | 103 | 6 |
| A clone acknowledges writes | `CLONES` | 16 | 11 |
| A quorum read shows an unchecked restart | `RESTARTED_WRITERS` | 165 | 3 |

The second row sweeps at every restart. Limited to a copy that is behind its source's complete time, which is closer to the release's trigger, it failed 0 of 600.

## What it found in the new code

Each failed one seed in 1,000 to 100,000.

| Bug | Fix | Test |
|---|---|---|
| A forced removal banned the last copy. An overwrite raised the change sequence of an unresolved bucket, so the sync lag looked small. | The lag follows the first round in which each bucket differed. | `SyncLagTest` |
| A node that had lost data saw no risk in removing a member that its stale view lacked. | Any unconfirmed name is a risk, and a newer view keeps the loss open. | `StaleViewRemovalTest` |
| A forced removal banned the last copy of a hint, whose age omitted its holder's suspension. | A holder compares with the time at which it first heard of the loss. | `DataLossCheckTest` |
| A former replica counted as confirmed before its data had become a hint. | All members answer in one view, and a change of ownership restarts the confirmation. | `DataLossCheckTest` |
| An erased member took itself for a new one, on the word of one peer with a stale view. | It needs a majority of the voters. | `DataLossCheckTest` |
| A value written under fast clocks returned after it was replaced. | A value ends at its bound; see `markers-and-bounds.md`. | `ClockSkewTest` |
| A replica kept a value that the context of a superseded write had replaced. | That write leaves a tombstone; see `markers-and-bounds.md`. | `OldWriteTest` |
| A restamped write without a writer escaped the context that had seen it. | It keeps its dot. | `ClusterMonotonicClockTest` |
| A forward step of most clocks freed a live value whose coordinator had a lagging stamp clock. | Freeing follows a step at 5%. A process that starts under fast clocks can still free such a value early, by at most the lag. | `ClockSkewTest` |
| Samples of unreachable peers overruled a corrected clock. | A stale sample overrules nothing. | `ClockSkewTest` |
| Reads showed expired values after frequent restarts, and before a peer had sent its stamp clock. | Save at each start, and use wall time alone until the first contact. | `ClockSkewTest` |
| A false `DATA_LOSS` followed a clone, or a lost disk that had had a fast clock. | Peers follow the last process, not the highest incarnation. | `FalseDataLossTest` |
| A false `DATA_LOSS` followed the restore of a disk from before a forced removal. | A ban in a view that is already known to be old counts for nothing. Waiting for a source to confirm the view missed real losses. | `FalseDataLossTest` |

Keeping the dot failed an existing test, which exposed one more bug: the copy with the refused times won the merge, so an `OK` write with a
writer could be expired at once. The test had no writer, and no fault stopped both clocks together. Both now do.

## Runs

A seed took 0.21 CPU-seconds on a busy host. Successive builds failed 4 of 10,000 seeds, 2 of 15,000, 1 of 15,000 and 6 of 45,000.
The last build failed 1 of 6,000. Two failures remained, whose fixes are in `stamp-clock.md`:

- A quorum read shows a value more than 5 s after its expiry. In one trace, all nodes had lost power and the coordinator had started empty.
- A coordinator that had just resumed from a suspension, and reached only a peer with a wrong clock, gave a value an expiry time that
  was at least 8 s early. It is not known whether a read would have hidden the value.

## Wrong guesses

- **That overlapping faults last as long as each was drawn.** The first to end healed the shared links and disks, so long outages were rare.
- **That a long outage would lose a hinted context.** 3,400 seeds did not. Any old version in any hint held the watermark back, and the next
  context repaired the loss. It took a single key, and a writer that takes over once, early in the outage.
- **That pausing the collection was enough for omitted values.** The store still freed expired values at once, so no large one was left.
- **That the cluster clock alone says when a write is forgotten.** The first oracle tracked periods in which that clock had run without a
  stop. Working out its rules showed that a lagging clock would lose a delete, so bounds are compared with the horizon instead.

## Limits that it exposed

The first four were closed later; see `disk-evidence.md`, `superseded-writes.md` and `orphaned-writes.md`.

- A clone acknowledges hints, and only the nodes that it reached know of it. If the clone is discarded and such a node is removed by force
  before its handoff, no check can refuse. The simulation counts that as two lost disks.
- A restarted sequence can get `OK` through one coordinator while the next gets `SUPERSEDED` through another, until all know the horizon.
  The oracle requires only that a value which a quorum read has shown stays.
- A restored disk can hold the only copy of a write that was never acknowledged. If a higher sequence was a delete or had a TTL, and has
  been forgotten, that write then shows. One seed in about 100,000 did this, and the oracle now accepts exactly that case.
- A write that got `UNAVAILABLE` can apply its context although its own value is superseded, which can leave a key without any value.
- Two nodes that both started empty, and have reached no other, refuse writes: neither has the stamp clock.
- While all replicas refuse writes, fallbacks reach the sibling limit for a key whose writers cannot read it. The error now names that cause.

## The last runs

On dd6a286, 4 seeds failed among at least 50,000; about half of the machines were stopped before they printed a count. Three of the four are fixed.
On efba7ff, 2 of 82,000 failed (714107 and 765856). Both keep a marker whose bound is far ahead, like seed 547572 in [stamp-clock.md](stamp-clock.md).
