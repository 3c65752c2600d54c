# The metadata log

## Running MicroRaft on the event loop

MicroRaft 0.9 takes an executor, a clock, a random source and a transport, so it runs on the node's loop and in the
simulator. Its store interface is synchronous, and the loop must not touch a disk.

| Option | Verdict (reasoned) |
|---|---|
| A thread of its own | Not deterministic in the simulator. |
| A store that blocks the loop | A stalled disk on a voter would stall client writes. |
| Memory store, with outgoing messages held until the state is durable | Chosen. |

Published results need no hold of their own. The leader's append messages wait for its disk, and a commit needs a follower's
reply, so a committed entry is durable on the leader too. A leader with a stalled disk falls silent and is replaced.

Term, vote, snapshot and log are one blob, rewritten on every append. That makes each MicroRaft step atomic and makes copying
a log trivial. It costs a write of the whole view per update on 5 nodes: about 450 kB at 1,000 nodes (base64 of 335 kB), at
most 4 times a second.

Found by reading the source:

- With an even number of voters, a commit needs one acknowledgement less than a majority. The recovery rule therefore asks
  `n/2 + 1` other voters, not a majority of `n - 1`.
- A node terminates when it replays an entry that removes its own endpoint, so a node that is chosen again needs a new
  endpoint. A voter is a name and a generation.
- A leader never lowers a follower's match index, so it cannot refill a follower that lost its disk. Recovery copies the log
  outside Raft.
- Futures complete in the middle of a step, and exceptions are logged and swallowed. Continuations run in a later task.

## What an entry is

Commands in the log would need every voter to run the placement solver, identically across releases. Instead the leader
computes a delta, which applies only to the epoch that it was computed from. The same bytes are the log entry, the gossip
message and the record on each node's disk.

## A voter with an old or empty disk

One procedure covers a restart, a rollback, an empty disk, a new learner and the first start of a cluster: ask the other
voters, copy the highest log, and record a vote for itself in the highest term. It also works when all voters restart at once
and there is no leader to catch up from. Rejoining as a new member was the alternative, but it needs a working quorum and a
way to detect the rollback.

The price is availability: with 3 voters, a restarted one needs both others.

### Forgotten replies

The first version had a gap, thought to need 5 voters, a lost disk and a frozen candidate: the candidate is alone in knowing
its term and misses the recovery, so the voter can vote in that term again. A review found the same gap for acknowledgements,
with no freeze. V acknowledges an entry of leader L, is wiped, and recovers from W, X and Y while L is cut off. W then gets the
entry, and L commits on {L, V, W}, although V, X and Y form a majority without it. The simulator reproduced this case. The
double vote was only reasoned about.

| Option, all but the last only reasoned about | Result |
|---|---|
| Require an answer from every other voter | With one voter dead, a restart of two more ends the quorum for good. |
| Start one term above the highest reported | MicroRaft's candidate raises its term at every timeout with no pre-vote, so no margin is enough. |
| The candidate confirms its votes in a second round | Does not cover acknowledgements. |
| **Chosen:** the voters that answer durably fence the one that does not (`RecoveryFences`) | Any majority with the forgotten reply includes one of them, and its next message makes the absent voter step down. It costs a second round, up to 1.2 s, when a voter is absent. |

## Spreading views

Pushing deltas over the overlay would deliver each up to 10 times, and a star from the leader needs 1,000 connections and
fails with one link. Announcing the epoch (about 10 bytes) and pulling once measured 418 bytes per node at 120 nodes and 473 at
1,000, in the simulator. The first run at 1,000 nodes took 4,751 ms, which looked like slow gossip. Timing the parts showed
4,238 ms for the command, which matches the 4 s timeout of a lost request, and 513 ms for the spread.

## Elections on slow disks

A fault test on a busy machine once found no leader for 7 s. I first suspected the test. The simulator showed a livelock: a candidate syncs its term, a voter
syncs its vote, and the winner syncs its first entry, while MicroRaft starts the next term after a fixed 500 to 600 ms. The table has the seconds from a leader's crash
to a committed command, for 20 seeds, with every disk at the given mean sync time.

| Voters | Sync, ms | Fixed timeout | `ElectionBackoff` |
|---|---|---|---|
| 3 | 300 | 5.9 to 9.4 | 5.9 to 7.0 |
| 3 | 600 | None within 84 s | 7.7 to 13.7 |
| 3 | 1,000 | None within 84 s | 13.1 to 20.9 |
| 5 | 300 | 12 to over 84 | 5.6 to 8.7 |
| 5 | 600 | None within 84 s | 7.2 to 13.1 |
| 5 | 1,000 | None within 84 s | 10.8 to 27.4 |

Each term without a lasting leader doubles the timeout, up to a random 2 to 4 s. Until it ends, a voter also ignores pre-votes, because MicroRaft's followers
start one within a second of voting. Ignoring a message is always safe in Raft. A larger fixed timeout would slow every split vote, and one derived from the
voter's own sync time fails if only the others are slow; neither was built.

A command gave up after 7 s even if the voters were answering. It now waits up to 25 s while a majority of them answers.
