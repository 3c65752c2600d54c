# A stamp clock, and a watermark that discards nothing

## Problem

Wall time stamped writes and moved the watermark, and replicas discarded what arrived below it. Seals, adoption, a sweep of stale
versions and conclusive refusals had each been added to close one hole in that. These were still reproducible:

- After fast clocks were corrected, replicas refused every write, and hints were acknowledged and then discarded.
- Two intact replicas that had lost one blob write swept away an acknowledged value.
- A hinted delete was lost when a later write overwrote the hint, because the hint horizon looked at version timestamps.
- After a suspension, old clock samples overruled a correct clock, and `OK` writes were already expired.

## Options

| Option | Outcome |
|---|---|
| A hybrid clock, `max(wall, floor + grace)` | Not built. It unblocks writes, but a forward step still ends the grace period at once, and a clock in 2099 stays there. |
| Keep discarding, and enforce the floor on fallbacks too | Not built. It keeps the sweep, which loses data whenever its inputs are wrong. |
| A monotonic stamp clock, and markers that make an old write harmless | Chosen. Repair is a plain merge, and the watermark takes one round of syncs, not two. |

## Decisions

- **The horizon floor is the least horizon that all members have saved**, and not a horizon of some age. That costs one more pass through
  the tree, and no coordinator with an intact disk is refused for its horizon, however long it was cut off.
- **Hints count as delivered by scans, not by timestamps.** A partition is delivered when it was empty, or when all owners confirmed a scan
  that began later. That also ends under continuous overwrites. A hint that a crash brings back is an old write like any other, so the
  store no longer tracks revocable removals.
- **Complete times are announced before their blob is durable.** The data is durable by then, so losing the blob costs a comparison by key hash.
- **Replicas no longer follow each other's complete time.** They aim at multiples of the step, and so agree anyway.

## Lag

The simulator, default settings, 64 partitions, the highest value over 320 s:

| Nodes | Horizon lag | Watermark lag |
|---|---|---|
| 3 | 16 s | 188 s |
| 12 | 20 s | 198 s |
| 120 | 24 s | 218 s |

Of the watermark's lag, 150 s is the step. With one report per 10 s round, a 3-node cluster had no watermark after 60 s. With one per 0.5 s,
idle traffic was 1.09 KB/s per node, above the tested limit of 1 KB/s. Reports now go every 2 s, and saves every 10 s.

## Wrong guesses

- *Restamping makes a stale coordinator harmless.* A node with an old disk also accepted its own write, and the join of both copies kept the
  lower horizon, so an uncollected delete replaced an `OK` write. A node now stores its own writes only after it has heard a peer's clock,
  and a restamp keeps the horizon if it can.
- *Wall time alone can hide a value, if freeing needs both clocks.* A TTL that began under slow clocks then ended at their correction. Holding
  back the wall time of writes would have kept fast clocks in force after theirs. Reads now need both clocks, except for values from before a
  restore or an outage of all nodes. The price is that a suspension of all hosts, which looks like a forward step, lengthens TTLs.
- *A sample of an unreachable peer is better than none.* The random simulation found samples of corrected clocks overruling a right one.
- *The first save can wait for the first round.* In 5 of 2,500 seeds with clock faults, expired values stayed visible. In the two that were traced, nodes
  crashed within 10 s of the formation and lost their stamp clocks.
- *A copy that has not advanced since its start and finds a peer ahead may be an old disk.* So is any restarted replica whose peers finish a
  step first, and it offered its whole partition. A peer that was once seen not to be ahead is now exempt.
- *One peer's new sample tells a suspension from a forward step.* A node that resumed after 9 s reached only a peer whose clock had been set
  back. That sample had not advanced, so the node kept its samples from before the suspension. They overruled its correct clock, and a write
  got an expiry time that was 9 s early. Testing for a change in either direction would still fail if the peer's clock is slow by the length
  of the suspension. Now no sample outlives a possible suspension.
- *Only a process that resumed its stamp clock from disk has to look for an outage.* After an outage of all nodes, a node with an empty disk
  adopted a peer's lagging clock. The peers record the outage only at their first read or horizon, so until then that node showed expired
  values. Recording it whenever a peer sends its state would leave a gap of one sampling interval. Suspecting an outage in every new process
  would let a forward step just after the formation hide live values. A clock sample now says that the clock may have stopped, and the
  receiver assumes the same of its own until all members have confirmed a later horizon.
- The model's first `SYNC_BEFORE_REPORTS` mutant survived, because it removed only one of the two places that wait for the reports.

## Accepted costs

- After an outage of all nodes, expired values are freed later by its length. A restored value is freed one full TTL after the restore.
- A replica that restarts in the seconds between its peers' step and its own offers its keys needlessly.
- After a forward step of its clock, a node that reaches only one peer refuses quorum reads of expiring values, as it does after a restart.

## Defects that this left

[ttl-invariant.md](ttl-invariant.md) fixes both, and replaces the outage detection described above.

- **A marker can be kept too long after slow clocks.** One seed in 100,000 did this. All wall clocks were 483 days slow when the horizon last
  rose, a member then stopped, and the clocks were corrected. The offset between stamp and wall time changes only with the horizon, so until
  all members were back, a delete or TTL write got a bound that was 483 days late. The value expires on time, but its marker stays and
  replaces the writer's lower sequences until that bound. To the running nodes, the correction looks like a suspension of all of them, during
  which the missing member's stamp clock ran on. In that case the high bound is right, and a lower one would let a deleted value return.
  Preferring an offset of 0 whenever it fits would cover this seed, but shortens bounds when a node's lag equals the clock error.
- **A TTL can end early when both clocks of two nodes are behind.** Two nodes restart after an outage, reach only each other, and both have
  slow wall clocks. Neither clock shows the outage, so a value that they acknowledge expires early by about the lesser of the two errors.
  No time source is available at the write. A fix would have to refuse such writes, or extend their TTL at the first contact with the others.
