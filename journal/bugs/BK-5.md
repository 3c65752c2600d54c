# BK-5: A repeated restore destroys or revives values

Status: fixed

The independent operator tester (a model) found it on real processes. The second restore into a new cluster removed 100 of 100 values in one script, and revived 100 of 100 in another.

**Cause.** The coordinator lowered each horizon to the target's, which is 0 in a new cluster. Each repetition therefore stored other times. It also cut bounds, restamped markers and dropped floors.

**Fix.** One rule, in `RestoredState`: a restored write replaces, and is replaced by, the same writes as in its source.

- Only a version's timestamp becomes the present. The times that floors compare stay.
- In the same cluster, bounds and horizons stay. In another, they move forward together by the difference of the two stamp clocks, and never back.
- A marker whose bound has passed does not enter. Neither does another cluster's floor ([BK-6](BK-6.md)). Both remove the held values that they had replaced.
- A change without a new version gets a tombstone, because repair finds only versions above the watermark.

The last two need the current state, so each replica derives its own delta, for one page of a partition at a time.

**Tried.** The property test found four mistakes in the first version. A marker below a floor removed a restarted sequence. A replica that skipped a floored version did not tell the others.
The record of a writer floor fell below a generated floor. The rounded shift put a horizon into the future, which then became 0.
Waiting for the target's horizon was rejected without a run, since it stops while a member is down.

**Tests.** `RestoreModelTest` runs repeated, reordered and concurrent restores over histories with deletes, TTLs, floors, restarted sequences, both formats and different stamp clocks.
It leaves out [BK-9](BK-9.md), [BK-13](BK-13.md) and [BK-14](BK-14.md). All four properties fail with the old rule. Both scripts passed (one run each).
The change broke `FrameFuzzTest`, which no longer saw message 111; it now sends one to a peer of version 4.

**Cost.** Peer message 113; a peer of version 4 gets the deltas for absent keys in message 111. A replica reads the metadata of each page before it writes. The speed of a restore was not measured.

**After the fix.** The independent backup tester (a model) showed that a backup of restored values dropped live ones, because their timestamps overstate the source's clock.
The estimate is now limited by their bounds: `RestoredStateTest.valueThatWasRestoredBeforeStillReplacesLateLowerSequence`.
That test failed without the fix, and the tester's script passed once. The properties pass with 5,000 seeds each.
