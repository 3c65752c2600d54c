# The only copy of a write, on a disk that returns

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
