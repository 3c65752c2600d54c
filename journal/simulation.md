# Deterministic simulation

`combined-faults.md` describes the later faults and checks, and why these seeds missed a dozen bugs.

## Problem

The dangerous bugs need several faults in one order, within milliseconds. A test on real processes covers a few orders a minute
and cannot replay the one that failed.

## Design

| Question | Chosen | Rejected (reasoned, not measured) |
|---|---|---|
| What runs | The production `Node`, with MicroRaft and the codecs | A model of the protocol: it would have shown none of the bugs in the code |
| Storage | An in-memory `Store` with separate durable and unsynced state | The real engine: its threads and RocksDB are not deterministic |
| Oracle | The interface's replacement rule, applied to the client history | A reference merge of dotted vectors, which would share the product's mistakes. Linearizability, which the store does not promise |
| Fault choice | A random subset per seed, plus one group of faults that interact | All faults in every seed, where the cluster is mostly down |

A seed takes about 0.16 CPU-seconds and simulates 29 s. The profile is flat; JSON for control messages, at 15%, is the largest
item. 60 seeds gave identical trace hashes in three JVMs, on JDK 17 and 25.

## Runs

| Build | Seeds | Failed | Causes |
|---|---|---|---|
| First with transfers | 800 | 16 | Unconfirmed clocks, a banned node's hints, and the two limits below |
| With stale views and partial partitions | 3,000 | 3 | A hinted retry outliving its delete; a stale read hiding a value |
| Next | 16,000 | 2 | Two flaws in the sweep of an old disk |
| Five successive builds, fixed as failures appeared | 100,000 | 7 | Old context entries (3), data from a banned node (2), a leaving node as a copy, a half-adopted watermark |
| With all of those fixes | 30,000 | 2 | The race with a restored disk, below |
| `7861181`, with recovery fences and durable collection of keys | 17,000 | 0 | That race is too rare for this run to rule out |
| The first seal | 16,000 | 0 | |
| Before the seal, with restored unique writes and delayed collection | 3,000 | 3 | Replicas differed |
| The first seal, with those faults | 12,000 | 3 | A refused write's context, an earlier timestamp, a catch-up deadlock |
| `53ebe3f` (4,700 seeds) and `86336bb`, with those fixed | 38,700 | 0 | |
| `1b52ec6`, from seed 8,000,000 | 105,000 | 3 | A vector entry collected with a tombstone of the same sequence, below |
| `2e78a68`, from seed 8,200,000 | 105,000 | 0 | |
| `c069cf2`, from seed 8,700,000 | 101,500 | 0 | None. 100,000 had also passed just before `a11d12d`, whose bug only the promise check found. |

`bugs-found.md` describes each fix. Most late bugs were in the collection of tombstones, and appeared only because three
quarters of the seeds shorten `tombstone.grace_ms` from 10 minutes to 5 s.

## Planted bugs

Each was compiled over the product alone, and run from seed 0 until 5 seeds had failed.

| Planted bug | First failing seed | Failing seeds | Caught by |
|---|---|---|---|
| Acknowledge before the sync | 0 | 5 of 5 | Disks inspected at the acknowledgement |
| Count one node twice | 0 | 5 of 6 | The same |
| Delete a hint after one confirmation | 24 | 5 of 123 | Acknowledged write missing after convergence |
| Reuse a dot after a restart | 7 | 5 of 45 | Disks inspected at the acknowledgement |
| Commit after an abort | 31 | 5 of 67 | Ownership history |
| Read from a replica that has not caught up | 49 | 5 of 272 | Quorum read missing a write |
| Collect tombstones by age alone | 0 | 5 of 7 | Quorum read missing a write |
| Let the watermark ignore hints | 10 | 5 of 124 | Acknowledged write missing after convergence |
| Skip the fence: commit straight from copying | 0 | 5 of 10 | Ownership history |
| Ignore the fence: count replies from any epoch | 1,379 | 1 of about 1,400 (3 of 300 with an earlier fault mix) | Quorum read missing a write |

## Wrong guesses

- **That random timing would reach stale reads.** Repair closes a gap within milliseconds, so the replica that had not caught up
  was caught in 1 of 300 seeds. A fault that blocks repair raised that to 5 of 272.
- **That the simulator was missing the commit after an abort.** Three versions of a directed fault caught nothing. The planted
  code kept its state in an object that is created for each command, so it never ran. Check that a planted bug executes first.
- **That the simulator would find what the model check found.** SPIN's four stale reads each need an empty disk and two stale
  views during one fenced transfer. The first 2,000 seeds, which had no stale-view fault yet, hit none. The fence is still the
  least sensitive area.

## Limits that the simulation exposed

- **A very recent rollback is undetectable.** If no peer recorded a later log position, the node cannot tell it from a crash.
  While the other holder is unreachable, a quorum read can then miss an `OK` write. Nothing is lost. Closing this would make reads
  wait for both other replicas after every restart.
- **With 3 voters, a restarted voter waits for both others.** If one is destroyed, the simulated operator starts an empty node
  under its name after 15 s.
- **Fixed: one replica lacked a live version for good** (1 of 16,000 seeds). An old disk held a writer's sequence 30, which the
  other replicas had collected. The sweep discarded the version but not its vector entry, which then covered the live sequence 25.
  An old disk's tombstone did the same, and so did a tombstone that was collectable but not yet collected. Repair now calls
  `Store.collectKeys` first. It writes a log record, because a replay would otherwise merge the fetched version into the
  uncollected state. A checkpoint per call was rejected without measurement: it is slow, and a concurrent sync could overtake it.
  Two related cases were first only reasoned. Tests then reproduced both, and `bugs-found.md` has the fixes.
- **Fixed: a restored disk left replicas differing in one extra version** (2 of 30,000 seeds). `watermark.md` has the design.
  The first fix passed 16,000 seeds, which showed little at that rate. A fault that restores a backup with unique writes, one grace
  period after it was taken, then found three more bugs in 12,000 seeds. Raise a rare bug's rate before trusting its fix.
- **Fixed: a replaced value returned** (seeds 8,016,578, 8,076,012 and 8,095,220 at `1b52ec6`). Two left it on one replica for good,
  and one showed it in a quorum read. Traces of the key on each replica gave one cause. A put and a delete shared a writer and a
  sequence, and a later context replaced the put alone. Collecting the tombstone dropped the vector entry that recorded this, before
  the third replica had it. `5b2f1b5` had introduced that rule and passed 1,200 seeds. A review found the same bug during this run;
  the three seeds pass with its fix, `2e78a68`, and `CollectionLagTest.contextOutlivesCollectedTombstoneOfTheSameSequence` covers it.
- **Reasoned only, and [since refuted](bugs/ST-43.md): the removal of a hint is not logged.** A replay could put a removed hint back over a later hint with a lower
  sequence of the same writer. That needs a checkpoint interval above the grace period; the defaults are 30 s and 10 minutes.

## The runs after the TTL invariant

`73bcd984` failed 9 of 104,000 seeds. `889e9a12` fixes the one lost value among them, and failed 6 of about 100,000 other seeds. Two of its twelve ranges of 8,400 had not finished when they were stopped.
None of the other failures was traced.

| Failure | Seeds of `73bcd984` | Seeds of `889e9a12` |
|---|---|---|
| An acknowledged value expired early | 7079138 | |
| An expired value was visible 7 s late | | 8115635 |
| A superseded context may apply although a quorum was reachable | 7058683, 7074848 | |
| A write failed with two healthy nodes | 7050754 | 8080058, 8113596, 8126980 |
| The oracle found nothing that replaces a write which was refused as its key forgot a sequence | 7029681 | 8060617, 8105486 |
| A node did not catch up within 60 s | 7068640 | |
| A false `DATA_LOSS` | 6035286, 7062526, 7077941 | |

## The seeds before 0.4.0

Of 52,000 seeds from 7,000,600 on, 16 failed: 9 of 28,000 on `afd9cc06`, 6 of 16,000 with the fixes for those, none of 4,000 on `a3e4944e`, and 1 of 4,000 with all fixes below. None lost an acknowledged write.
The six of the second build had five causes, so more remain. That build and the last are not in the history. Seed 6013963 belongs to `56bd8c21`.

| Seeds | Failure | Cause | Fix, and the test that failed without it |
|---|---|---|---|
| 7004803, 7009710, 7023337 | `HEALTHY` 5 ms after a forced removal | The status waited for the leader's view, and then evaluated its first one. | It uses the later view: `RestartSafetyTest`. |
| 7010246 | A false `DATA_LOSS` | A rolled-back disk reused an incarnation, and its next reboot counted as that rollback. | Such a start is not reordered: `FalseDataLossTest`. |
| 7037041 | A value expired 7 s late. | The cluster's clocks were unconfirmed. Isolated nodes rebooted, merged its writes with their own, and gave their lag to all. | `Timeline.Origin` exempts the oldest timeline's values on a jump to it: `LaggingStampTest`. A list of all timelines would also cover deletes and the timelines in between, and was not built. |
| 6013963 | A failed write | A restarted fallback's own copy waited for a clock source, and the only reachable holder was none. | It asks the holders: `ReachablePairTest`. |
| 7009939 | The same | A new replica cooled three nodes for the heartbeats that they had had no reason to send. | Silence counts from the ring change: `CoolDownTest`. |
| 7022363 | The same | A new node stamped below the purge floor until its first round. | It raises its horizon at once: `PurgeTest`. |
| 7031637, 7037872 | The same | A sequence check sent nothing in the last third of its time, after a change of the epoch. | Its delays shrink again: `SequenceCheckTest`. A change in its last milliseconds was [VE-75](bugs/VE-75.md). |
| 7040074 | The same | A copy stopped counting when a clone connected, but was still expected. | Another holder gets the write. The seed passes; two directed tests did not reproduce it. |
| 7031847 | The same | The coordinator subtracted a lag from its horizon, which fell below a new purge floor. One node had stored the generated dot, so it could get no other horizon. | **Open**: `WriteHorizonTest`. Trying the other holders did not help, since they had the floor too. |
| 7051570 | The same | One of the two healthy holders was no witness of the generated dot, probably because it had been slow. The other witnesses refused the write. | **Open**, without a test. A stored dot can get no further witness. |
| 7009069 | An orphan lost its writer. | One replica had collected a higher sequence, and took it for a late marker when a slower replica offered it. | **Open**: `WriteHorizonTest`. The purge's flag would be collected at once below the watermark. The oracle first excused this, but a lasting flag could tell the cases apart, so the check was restored. |
| 7000989 | None | A node had saved its withdrawal, and was cut off before it learned of its readmission. | The oracle also applies the newest view of the connected nodes. |
| 7010351, 7044536 | None | The [second limit of the purge](purge.md#limits-that-any-purge-has), without an overdue member, and with `OK` | See below. |

**The limit needs neither an overdue member nor `HINTED`.** Two replicas are cut off, and paused with both clocks for longer than the TTL, the grace period and the timeout. Near the end, the others acknowledge sequence 1.

| History | Sequence 1 |
|---|---|
| The pair acknowledges sequence 2 just after its pause. The metadata log is down, so no member is overdue. | Should be replaced |
| The pair acknowledges sequence 2 just before its pause. The log runs, but the nodes that take sequence 1 get no view. The third replica can have purged the key, and a read can have shown sequence 1. | Is a restart, and must stay |

The pair sees the same in both, and so do the nodes that take sequence 1. Both writes therefore have the same stamps and horizons, on which alone the merge depends. A paused pair keeps its leases, so it answers `OK`.
`WriteHorizonTest.lowerSequenceStaysBesideThatOfAPausedPairWithoutAnOverdueMember` runs both orders: both values stay, and the next write replaces them.
A reviewer (a model) noted that this excuses no write from before the pause, and the oracle now rejects that.

**Cost of a seed.** An estimate of 1.1 CPU-seconds suggested overhead in the harness. Three rounds of the same 40 seeds in one JVM took 2.6, 0.6 and 0.35 s per seed on JDK 17 and 25 alike, with equal trace hashes, so short runs mostly measure the compilers.
600 seeds took 0.96 s each on JDK 17 and 0.85 s on JDK 25. Runs of 4,000 on JDK 25 with huge pages took 0.39 to 0.57 s on a busy host. The options' own gain was not measured, and the harness is unchanged.
