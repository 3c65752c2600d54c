# Origins: a restore is an ordinary merge

[Restore as a merge](restore-as-merge.md) supersedes this entry for writers. This entry supersedes the restore rules in [backup.md](backup.md) and in the BK bug files of 0.3.0.

## Problem

Release 0.3.0 converted a backup's stamps to the target's clock, and stored provenance as dots of no write. Each replica derived its delta from a quorum's state, in 906 lines.
Stamp clocks stop during outages, so no conversion is right: BK-26 and BK-29 had equal stamps and needed opposite results. Fixes had stopped converging.

An abstract model on the classes of 0.3.0 compared four policies. It has three clusters, outages, mutual restores, and moving and restarting writers. The counts are failing histories of 6,000.

| Policy | Value missing | Replaced value shown |
|---|---|---|
| Release 0.3.0 | 93 | 303 |
| A lower sequence is always lower | 2,179 | 0 |
| Siblings when in doubt | 0 | 4,916 |
| Origins and loss epochs | 0 | 0 |

## Design

Invariant: a bound, horizon or floor is compared only within the history that issued it, and is never converted to another clock.

- An actor has a `ClusterOrigin`, so one writer id in two clusters is two actors, and `KeyState.merge` is unchanged. A state calls its own cluster 0, so stored rows stay valid.
- `StateImport` renames origins and needs no other state. It sets the timestamp for repair, and a *local bound* for collection.
- `CrossOriginRule` hides a lower sequence that was written before a higher one of another origin expired. Markers therefore carry their wall expiry time.
  Wall time only hides. A permanent marker, an exact range or a later local write frees.
- Generated actors carry the ring's loss epoch, and a context raises only that epoch's floor. A watermark resumes after a loss once every member has a later epoch.
- `weir restore` holds a lease that stops the watermarks, so that an expired successor is still known when its predecessor arrives.

A replica still reads its own row, for six things that no other replica must agree on: the repair tombstone, a deleted retry, the local bound of a repeated range, `LegacyProofs`, `RollbackRule` and `LostSequenceRule`.

## Branches

One cluster can hold two runs of a writer's sequence: it lost the first ([BK-29](bugs/BK-29.md)), or the second began in a standby ([BK-34](bugs/BK-34.md)). In one origin, the merge removes the second.
An origin therefore has a *branch* number. Invariant: a branch only spares versions, and a marker still replaces the lower sequences that were stamped before it. Branches share a stamp clock.

- A restore puts each marker of the cluster itself that the replica lacks into a negative branch. It does so with or without a restart, since this replica may have missed one.
- Superseded by [cover bounds](#cover-bounds): another cluster's writer changed branch if it conflicted with the row, so a replica that lacked one of the two backups dropped the restart.
- A replica stores a client's write in a positive branch if another origin restarted after every higher marker had expired. That depends on the row alone, so a log replay repeats it.
- A hint keeps branch 0, where the ended marker covers it. Its remaining marker would count as a delete, so `WriterBranches.isUnroutedCopy` excludes it.

These options were rejected by reasoning.

| Option | Why not |
|---|---|
| A derived cluster id for the lost marker | A permanent marker frees lower sequences in every cluster, and one with a TTL hides them. |
| A fork only if the row has the restart | A stale replica would merge the marker, and repair would remove the restart. |
| A horizon above the ended marker's bound | It needs a second round for each write, and `EarlyRestarts` would hide the value. |
| An "ended" flag that lowers a marker's bound | The merge would not be associative. |

`RestartedWriterTest` restores in both directions after each write. The third exchange changes no state, and no key exceeds six markers.
A cluster's own write that returns to a replica which missed it is stored twice until it is replaced, so a continuous link should not send writes back to their origin.

## Cover bounds

A marker's bound said both how long it is remembered and which horizons it covers. A marker in a backup cannot know what its cluster accepted later, so a restore lowers the second to the writer's last stamp in that backup. Since [BK-40](bugs/BK-40.md) it is the stamp of the copy, if that is later.
Invariant: a restored marker covers no write that was stamped over 4 s after that. It depends on the backup alone, and on no wall clock. The search for a branch without a conflict is deleted.

- Markers are pruned by the total order of cover bound, then bound. A marker that no restore has touched has both equal, and the same bytes and hash as before.
- The horizon stalls while a member is down, so a restored version's horizon is raised to 4 s below its stamp.
- A permanent marker keeps the stamp of its first attempt, and an earlier backup can hold only the retry. A replica that has both removes the retry. One that lacks either removes less, until a restore is repeated.

These options were rejected by reasoning.

| Option | Why not |
|---|---|
| A branch from a quorum's state | It needs a second round. Two concurrent restores, or one that failed after one replica, still select the same branch. |
| The loss epoch as the branch, in the backup | An undetected loss has no epoch, and existing backups have none. |
| A branch for each backup | Each restore would store each changed writer again, and need a rule that drops the old branches. |
| Pruning only if both bounds are higher | That order is partial, so merging two markers of one dot is not associative. |
| The backup's start as the cover bound | A fast clock on the backup's host, or a rollback of all disks, would free a restart. Every later backup would rewrite every key. |

`RestartedWriterTest.replicasKeepEachSequenceThatNoLaterWriteExceeds` gives three replicas random subsets of the backups of eight losses, in 1,200 histories. `KeyStateTest` checks the merge laws on 5,000 triples of restored states.
A marker takes 8 more bytes of heap. The write path's time was not measured again.

## Options

| Option | Result |
|---|---|
| A map from origin to `KeyState`, as in the model | Not built. Every store, codec and transfer would change, and the write path would gain a level. |
| Expiry times in the hash | Built and removed. Replicas build a direct write's marker themselves, and their feature gates open at different times. |
| Expiry times only in contexts | Not built. It leaves writes unchanged, but a marker that outlasts its successor has no time. The usual key shares the time with its version, at no byte. |
| Collecting foreign entries by wall time | Not built, because fast clocks would end values. A restored value is stored for a whole TTL instead, also if it has expired. |
| The lower local bound of two equal ranges | Built, so that a repeated restore changes nothing. It lost a value at seed 30,004,593: after an outage, one bound covers a later write. The merge now takes the higher. |
| A loss epoch for each partition | Not built. One number in the ring freezes a few ranges in the keys of other partitions too. |
| A loss epoch derived from the stamp clock's offset | Not built. It would cover a rollback of all disks, but every outage and clock step would freeze ranges. |
| A new origin for the whole key after a rollback | Built. Later floors then missed the earlier copies, and seed 0 revived a value. `RollbackRule` keeps one fork. |
| 256 frozen actors in a context | Reduced to 8. At about 60 bytes each, they would exceed the HTTP header limit. |

## Earlier releases

The plan assumed that only permanent markers of format 1 needed to end at a restart. That format also forgot a marker with a TTL together with its successor, and the model lost values until both ended.

A variant of `RestoreModelTest` ran the first 30 writes and their restores on the classes of 0.3.0, and the rest on the new ones, for 500 seeds of each of five properties. It is not in the repository.
It lacked a writer's value in 11 histories. In the five that were traced, 0.3.0 had raised a bound, which then served as an expiry time. With `MarkerExpiry`, the three affected properties lack none.
One history revived a value, which the copy time of a range now prevents ([BK-13](bugs/BK-13.md)). `LegacyImportTest` keeps states that 0.3.0 encoded.

## Results

`OriginModelTest` runs the model on the real classes, with codecs and with retries in another cluster. It passes 6,000 histories, and 2,000 with three losses each.
Seed 1,772 of the latter failed first: a cluster lost a marker, accepted a restart, and restored the marker, which an outage had prolonged. `RollbackRule` now moves that marker.

An independent tester (a model) found two regressions that the model could not, because its retries are immediate. A retry after the value's expiry revived a deleted value in the standby, and an earlier one extended the TTL.
Another origin's marker now refuses writes for its grace period too, and the first copy of a write hides its retry.

A loop over 50,000 keys built, encoded, decoded, merged and hashed a writer's write with a TTL. The table has the thread's CPU time for each write, in the best of six rounds of three JVMs on JDK 17.
The host was heavily loaded, so compare only within a row.

| Encoding of the marker's expiry time | 0.3.0, ns | New, ns |
|---|---|---|
| The decoder reads ahead to the version | 1,219, 1,359, 1,279 | 1,293, 1,658, 1,400 |
| A state of one write has its own form (kept) | 1,290, 1,328, 1,348 | 1,076, 969, 999 |

That form also shortens the index row from 53 to 49 bytes.

## Costs

- A restored writer without a TTL keeps its restored marker, also in its own cluster, so its later writes take the general merge. In 0.3.0 the import entry had that effect.
- Ranges of other clusters and of earlier loss epochs stay until their bounds, which without a TTL is for ever.
- A value that is in two origins is stored twice until it is replaced. That happens after a repeat of a restore by an earlier release, and with a cluster's own backup of format 1.
- No command shows a value that another origin hides.
