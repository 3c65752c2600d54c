# The only copy of a write, on a disk that returns

The discard below is superseded: release 0.4.0 [keeps these writes](#040-never-discard).

## Problem

A node stores a value that no other node gets, and its disk is replaced. The writer deletes the key, and the key forgets that delete, because
nothing showed that it had replaced a permanent value. Then the first disk is put back, and the value appears. One seed in about 100,000 did
this, and the oracle had an exemption for it. Keys that get one value and one delete raised the rate to 13 of 600 seeds of that profile.

## Options

| Option | Outcome |
|---|---|
| A permanent marker for every delete | It does not cover an expiring successor, and deleted history would stay for ever. |
| Mark the value as replaced | Its marker and context then remove acknowledged values. |
| Let receivers refuse it | Their watermarks differ, so one accepts what another refuses for ever. This was the seal of the first design. |
| Erase a directory that another one has succeeded | After a volume fails to mount on all hosts, that erases the only real data. |
| **The old disk discards the value before it sends anything** | Chosen. |

## Why this discard is safe

The first design's sweep lost data, so each difference from it matters.

- A value is discarded only if a replica is complete beyond its stamp, does not remember it, and no replica that answers holds it. A replaced value is
  remembered until its own bound, so an unacknowledged overwrite no longer looks like absence.
- It goes by the stamp and not the horizon, because `weir restore` keeps old horizons. A value stamped after the complete time still meets its delete.
- A copy that is as complete as the replicas is not searched. An ordinary restart costs one round trip per partition, and a blob write on each peer.
- A replica with a `DATA_LOSS` record vetoes it, so a disk that is found after a disaster gives back everything.
- The partition is reset durably first, so that the node fetches again what the value had replaced.

A vector does not say which write added an entry, so the key keeps only its other versions and their own markers. Every acknowledged context has a second copy.

## Wrong at first

- *A replica that covers the value will replace it.* Its marker was below the watermark and merely uncollected, and was gone before the old disk synced. Seed 155 showed
  it. Only a marker that outlasts the complete time counts now.
- *One check is enough.* The disk in between may have made promises on which the replicas have not acted yet, so they become complete past a value that has just passed.
  A replica that answers now skips all complete times up to its horizon. That can delay the watermark by one step. Without it 0 of 600 seeds fail, and
  `OldWriteTest.watermarkWaitsForAnOldDiskThatHasPassedItsCheck` does.
- *One replica's answer covers both.* It can have lost its latest complete time in a crash, while the other has already forgotten the delete. This was found by
  reasoning. A replica now gets values only after it has answered itself.

## 0.4.0: never discard

The discard lost acknowledged writes after two disk faults ([ME-1](bugs/ME-1.md)), and needed an answer from every member. Now only a merge or expiry removes a version.
The check, both archives, the disk loss times and the hold on complete times are deleted. Two traps follow when the key has forgotten an expiring successor.

**The orphan's marker replaces a sequence that has restarted since.** That would lose an acknowledged write after one disk fault. A copy that is complete beyond a marker and lacks it knows that the marker is late.
Before it merges one, it writes the later values that the marker covers again, without a writer and under a derived dot (`LateMarkers`). The merge itself is unchanged.
The price is a sibling that only a context or its TTL removes. Nodes of 0.3.0 do not do this.

**The orphan's value reappears.** [No rule can prevent that](bugs/ME-1.md#040-no-discard). These were considered, and none was built:

| Option | Why not |
|---|---|
| Forget no marker while a directory is away | A destroyed disk is away for ever, so every key with a TTL would stay for ever. |
| One floor per writer and partition | Sequences belong to one key. |
| Hide the value without freeing it | An acknowledged value is hidden too, which is the bug of 0.3.0. |

**Mixed clusters.** A node of 0.3.0 still asks the other replicas before it discards. This release answers as if it had a `DATA_LOSS` record, which vetoes the discard.
`unobserved_rollback_discards_writes.py --unrecorded --mixed` checks that on real processes. `ReleaseArchiveIT` restores a `discarded/` directory of 0.3.0.
