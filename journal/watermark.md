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

## Discarding on an old disk

A replica keeps a second number, its complete time, which is at least the watermark on an intact
disk. Comparing watermarks alone would send an intact node that was one step behind through a scan of
all its keys after every restart.

A copy whose complete time is below a peer's watermark sweeps, pulls, adopts the watermark and sweeps
again. The first sweep is needed because a stale version with sequence 100 would replace a live one
from a writer that restarted at 1. The second removes what another stale node delivered meanwhile. The
sweep applies a delta that covers the stale dots; a plain removal can be undone by a crash, after
which nothing would look below the watermark again.

## Cost accepted

One member that is down stops collection in the whole cluster. Limiting this to the partitions of
which it was a fallback is unsound, because a stale coordinator or a former ownership can leave data
on any node.

## Do the tests notice?

Ignoring hints, ignoring the other replicas' complete times or skipping the sweep each fails at least
one test in `WatermarkTest`.
