# Collecting tombstones without restoring deleted data

## Problem

At 400,000 expiring writes a second, the metadata of dead versions must be dropped. Once it is,
nothing on the replica says that an older value was replaced, and an old disk or a late hint can
bring that value back.

## Options

All were reasoned about; the chosen one is tested in the simulator (`WatermarkTest`).

| Option | Assessment |
|---|---|
| A fixed grace period | Simple, but a node that is away for longer restores deleted data. |
| Never collect | Safe, but the index grows by about 35 billion keys a day. |
| Agree on each tombstone with the other replicas | A message per dead version, and it does not cover hints or restored disks. |
| **A watermark per partition, below which all replicas hold everything** | Chosen. One number proves that an unknown old version is dead, after any absence. |

## The order of the steps

"The replicas agree below T" and "no hints below T" must not be observed independently. The replicas
could agree before a hint is delivered and the hint report could follow it, so that neither
observation covers the write; a replica that loses it in between would never fetch it again. The steps
are therefore ordered: the hint horizon first, then syncs that begin after it is known, then the
minimum of the three results.

A hint is defined by ownership, so a report means something only in its view. The horizon carries
the least and greatest view epoch of its reports, and applies to a partition only if the placement
did not change in that span. Requiring one common epoch was rejected, because a rebalance changes the
epoch every few seconds and would stop collection everywhere.

## Gathering every member's report

| Option | Traffic per node at 1,000 nodes |
|---|---|
| Everyone reports to everyone, or gossips a vector | Grows with the cluster |
| Gossip of a minimum | Constant, but it can never rise, and does not show that everyone reported |
| Reports to the metadata leader | 1,000 messages per round on one node, and depends on the quorum |
| **A tree of fan-out 8 over the sorted members** | Chosen: at most 9 calls per round |

A tree breaks when a node is down. Here that costs nothing, since that node's report is needed anyway.

## A write that only a restored disk holds

The steps above assume that no old write appears after the hint report. A restored disk breaks that.
Each replica compares such a write with its own watermark, and those differ by a round, so some took
it and the others never did. `RestoredDiskTest` restores 150 such inserts, overwrites and deletes,
stamped across the watermark. With 25 seeds, a restored replica left 404 of 3,750 keys wrong. Those include
a second bug: the replica discarded the overwrite, but could not fetch the value that it had
replaced, because that was below its own old watermark. Both roles now leave 0, in 300 seeds each.

| Option | Assessment |
|---|---|
| Refuse below the receiver's complete time | Measured, and worse: 51 divergent keys from a fallback instead of 0. Any local threshold splits the replicas. |
| Converge afterwards to the intersection | Reasoned. A replica that has undone an overwrite and not yet fetched the old value makes the others discard an acknowledged write. |
| Accept, and retract the claim of completeness | Reasoned. It needs a durable retraction before each late apply, or a full sweep after most restarts. |
| **Seal, then take the union** | Chosen. It doubles the watermark's syncs, which run every 150 s per partition. |

The argument, for a write v stamped below H:

1. A replica seals H only after its syncs, so what it then refuses was not acknowledged.
2. A sealed replica takes v only from another sealed one. Once all three are sealed, no v can enter the set.
3. Only then does each record H as its common time and sync from both others. All three then hold the union.
4. A rolled-back replica has lost its seal, and must sync from both peers to regain it. If a peer has recorded H, the
   replica sweeps against that peer and v is gone. If neither has, both run step 3 later and fetch v.

Each replica follows the highest complete time of its peers, so that step 3 finds a common one.

## Discarding on an old disk

A copy that is behind a peer's common time or watermark adopts them. Comparing watermarks alone would
send an intact node that was one step behind through a scan of all its keys after every restart.

It clears its own watermark, seals, sweeps, fetches by key hash and takes over the peer's times. The
sweep comes first because a stale version with sequence 100 would replace a live one from a writer that
restarted at 1. An earlier design swept a second time instead of sealing. That removed what another stale node
had delivered meanwhile, but not its effect: the live sequence stayed lost.

**Wrong guess: that dropping a version undoes its write.** Its context lives on in the key's vector, and an entry
that also covers a surviving sibling is never collected. The refused write then replaced an
acknowledged value on every replica. A vector does not say which write added which dot. So the sweep
and the receiver's filter now drop all old versions of such a key, and reduce the newer ones to their own dots
(`KeyState.discardWritesBefore`); the sweep then fetches the key again. A newer write loses its context on that copy, so
what it replaced can show as a sibling until the write's other copy has spread. Nothing acknowledged is lost.

Adoptions of one partition run one at a time. One that ended would raise the watermark above versions that the
other had discarded and not yet fetched.

## Replicas collect at different moments

A replica learns a watermark up to an exchange round after its peers, and its store collects much later still. Meanwhile it holds
a tombstone that covers a restarted sequence which the others accept. Each row failed a test in `CollectionLagTest` before its fix.

| Path | Rule |
|---|---|
| Quorum read, backup | Replies carry the watermark and the complete time. Copies are merged as of the highest watermark, and one that is not complete up to it adds nothing below it. |
| A sync | It first raises the watermark to the source's. |
| A replica's write | After `SUPERSEDED`, the replica checks whether its watermark has passed the cause. If so it collects the key and applies the write again. An accepted write costs nothing more. |
| The coordinator's write | One refusal no longer ends the write while a quorum can still form within the longest hedge delay. A refusal that is [not conclusive](#when-a-refusal-is-conclusive) waits for all replicas, up to the deadline. |
| Any other merge | A lower sequence does not renew the time of a vector entry, whichever arrives first. The renewed entry outlived its tombstone, spread, and replaced the acknowledged write on all replicas. |
| Collection | A writer's entry goes with its last version, whose time all replicas agree on. The exception is an entry with a replaced dot at its highest sequence, which repair must still carry. |

Collecting inside `WriteRule` was rejected by reasoning: an uncached write is logged before its lookup, so the collection would
follow it in the log. Collecting only below the least of three watermarks needs another round, and still leaves the stores unequal.

**Wrong guess: that a lower sequence which arrives first may renew the entry.** The [promise check](promise-check.md) lost
acknowledged writes that way. Entry times are not compared by repair, so any renewal on one replica alone is unsafe.

Without the renewal, a value that clock skew stamped after its own delete could return: a watermark between the two times collects the
tombstone, and still admits the value. Collection now trails the watermark by 4 s, the largest difference between two nodes' clocks.

What remains:

- While two replicas lag, they refuse a write that the third stores. It gets `UNAVAILABLE`, and appears later.
- A write whose context replaced a writer's last version is retried, and the replicas get different attempts. Their entry times then
  differ by the retry delay. If a watermark falls in that gap and the writer restarts lower before the next one, its write can be replaced.
  The data model requires a writer's sequences to rise: an old context or a restore replaces a lower one too, and no rule can prevent that.

The second was reproduced in the simulator, on three nodes with a grace period of 5 s:

1. All replicas hold sequence 100 of writer A. Writer B replaces it with a context, on two replicas.
2. Fetches to the third are dropped until B's retry reaches it. Repair then gives B's version the first timestamp everywhere, but the third keeps the later time on A's entry.
3. The watermark passes the first time by 4 s. A's sequence 1 gets `OK` from the two replicas.

| Retry delay | Quorum read through the third | After B's next write reaches only the third |
|---|---|---|
| 4 s | Lacks A's write | The third collects its entry first, and all three hold A's write |
| 30 s | Lacks A's write | The entry spreads, and **A's write is lost on all three** |

It is not fixed. No small change is sound; each of these was reasoned:

| Option | Assessment |
|---|---|
| Lower the entry's time when a merge lowers its version's | It misses a retry that B's next sequence replaces before the repair, and two different writes with such a context. |
| Refuse a lower sequence for longer than the entry replaces it | It covers only retry delays below that margin, and makes the merge depend on the watermark. |
| Let a conclusive refusal override the quorum | The third replica may answer last, or not at all. |
| Keep a writer's entry as long as its key has a version | The vector of a long-lived key grows with every writer id that it has ever had. |
| Hash the times of entries without a version, so that repair equalizes them | Probably sound. It changes the hash tree's format and the time index. |

## When a refusal is conclusive

The [promise check](promise-check.md#the-third-check-the-final-code) saw `SUPERSEDED` for writes that nothing replaced. `CollectionLagTest` reproduces
four ways: a lagging replica with a paused peer, or with a peer slower than 200 ms; two lagging replicas; and a rolled-back replica
that holds the high sequence as a live value. The random simulation had no restarted writers. With them, 16 of 600 seeds failed before the fix.

| Option | Assessment |
|---|---|
| Require a quorum of refusals | Reasoned. Two lagging replicas are a quorum, and every late report would get `UNAVAILABLE` while two replicas are away. |
| Compare the watermarks in the replies | Reasoned. The replica with the higher watermark may be the one that does not answer. |
| Bound the others' watermarks by the refusing replica's settled time | Reasoned. It is the tightest bound, but it is saved asynchronously and cleared by a reset, so it can fall below them. |
| **Bound them by the write's timestamp minus the grace period** | Chosen. No watermark reaches that far, and the 4 s collection delay covers the deadline and clock skew. |

A refusal is conclusive if its cause survives a collection at that bound. On a copy that is not caught up, the cause must also have been written
after the bound, because that copy may have missed a delete. Any other refusal needs all three replicas. The cost is one byte in a reply, and
`UNAVAILABLE` for a write that arrives more than the grace period after its delete while a replica is away.

**Wrong guess: that the state which is read after a refusal still refuses.** In 1 of 4,000 seeds, a rolled-back replica adopted its peer's state
in between, which held the refused write itself. The first version of the fix took that for a recent cause.

## Cost accepted

One member that is down stops collection in the whole cluster. Limiting this to the partitions of
which it was a fallback is unsound, because a stale coordinator or a former ownership can leave data
on any node.

## Do the tests notice?

Ignoring hints, ignoring the other replicas' complete times or skipping the sweep each fails at least
one test in `WatermarkTest`.
