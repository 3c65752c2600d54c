# Rollbacks and clones that are revealed late

## The problem

A node learns of its rollback, or of a clone, only from a peer that has heard from the lost process. That peer may answer after the replicas have caught up from each other.
Release 0.4.1 then tried to decide whether two copies had been lost at the same time. It remembered every sync between two restarted copies (`LateRollbackDetector`), asked silent witnesses on a source's behalf (`SourceCheck`),
counted separate conflicts (`ConflictLosses`), and ordered the processes of different directories by their incarnations, which are wall times.
Each fix traded a missed report for a false one: [ME-78](bugs/ME-78.md) and [ME-84](bugs/ME-84.md) were silent losses, and [ME-71](bugs/ME-71.md), [ME-86](bugs/ME-86.md), [ME-87](bugs/ME-87.md) and [ME-89](bugs/ME-89.md) false alarms.

## The rule

A write is lost only if a catch-up has relied on the outdated directory. So each directory keeps one set: the peers that have answered since it last took part in a catch-up, as a source or a target.
A change of its peers empties the set too, because a transfer copies it.

- A peer in that set reveals a lost process **in time**. The copy counts as lost, and a catch-up that finds a second lost copy raises `DATA_LOSS`, as before.
- Any other answer is **late**. It raises `POSSIBLE_DATA_LOSS`, restarts the catch-up, and marks no copy as lost.
- An answer is also late if the peer cannot date the process: it knows it only from a later process's list of predecessors, or it answers from a directory that has never heard from this one.

The warning is a loss record with one node. It therefore follows its partitions, expires feed cursors and raises the loss epoch with no new code. It does not stop the watermark, which has usually passed the write by then.
A target tells its source of the catch-up with one call after each sync (`repair.confirm_source`). The source saves the set without delaying the answer, so that a full disk blocks no catch-up.
A power loss in the next milliseconds can therefore still hide a later revelation.

## What was tried

The counts are failing tests among the 355 simulator tests of losses, catch-up and the feed.

| Option | Result |
|---|---|
| Warn of every rollback and clone | Rejected by reasoning. The restore of one snapshot would need an acknowledgement, and would expire all cursors. |
| Late once any copy of the process has counted | A clone that never counted expired all cursors. A clone beside an empty disk, both known at the catch-up, gave a warning instead of `DATA_LOSS`. |
| The set, emptied by every catch-up | Three feed tests got a warning for a plain rollback. Their snapshots followed the cluster's formation within a second. The first copy of a name restores nothing, so it no longer counts. |
| The set, with a late answer also marking the copy of a starting process as lost | A peer's very old disk still raised a false `DATA_LOSS` after 17 restarts. |
| **The rule above** | All six bugs have the expected outcome. Twelve tests that expected `DATA_LOSS` for a late revelation now expect the warning. |

A wrong guess: a predecessor seemed dated if the peer had heard from its process at all. But the peer may have heard only the part before the snapshot. It must have heard a lost position of it.

## Costs

- A late revelation of a real loss is a warning, and no longer `DATA_LOSS`.
- A rollback to a snapshot that was taken while a peer had not answered since a catch-up can raise the warning although nothing is lost. So can a rollback to a directory of 0.4.1, or past 16 restarts.
- A higher offset of a process that is already known to be lost, in a peer's first answer, counts as the same loss.
