# The transfer protocol

## Problem

A stuck ownership change must block neither writes nor other changes, and no operator command may create two owners or lose
an acknowledged write.

## Decisions (reasoned)

- **The target drives, and the leader only records.** The target keeps no durable state: the view says what to do, and a
  repeated sync skips what is stored. A leader change or a restart of either end needs no recovery code.
- **Force is not a second commit path.** It only changes where the bulk copy comes from. The rule for committing is the same,
  so force cannot be less safe than a normal transfer, and its refusals only say that it could not finish.
- **The first attempt copies from the source alone.** Falling over to another replica at once would hide a sick node and
  double the load on the two that carry the partition's quorum. After a stall abort, an unreachable source is bypassed.
- **An idle transfer gives up its slot after 3 s**, up to 4 times the concurrency. Without the bound, transfers that are
  merely slow would admit more, which would slow them further.
- **Two replicas of a partition cannot be banned together.** Both may be alive behind a network partition, and the survivor
  cannot fence them.
- **The hang fault lives in the view.** It must be armed before the target exists, and survive a pause of the leader.

## Wrong guesses

The first version passed its 11 scenario tests. Model checking with SPIN then found three flaws in the target's logic, each
of which needs one lost or rolled-back disk during a transfer.

| Assumed | Counterexample (old set A, B, C; target X) | Now |
|---|---|---|
| A sync from each of 2 fenced replicas is enough, in any order. | X syncs from B. B is wiped, catches up from A and C in the old epoch, and acknowledges a write with A. X syncs from C and commits without it. | A sync counts only if it started after both sources had been seen fenced. |
| After its final syncs the target is caught up. | The transfer commits, and X and B acknowledge a write. X is wiped, learns the older fenced view, and repeats the syncs from A and C. | The target marks itself only under a fence that its own process requested. Otherwise it catches up as a replica. |
| The target can act on a view that it has not persisted. | A crash leaves the caught-up flag beside an older view. | The target persists the fence before it marks itself and commits. |

A smaller one: the count of pending moves came from the planner, which is one uncommitted update ahead of the view, so it
could report 0 with transfers still listed. The first guess was that the asking node's view lagged, and waiting for the
leader's epoch did not fix it.
