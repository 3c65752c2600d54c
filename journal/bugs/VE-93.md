# VE-93: A saved context of 0.2.0 can let a replaced restart return

Status: fixed

**Found by** the developer of [the join](../merge-rule.md#what-stays-for-old-data) (a model), in seed 736 of `FloorModelTest`. The model was then narrowed, and an independent review restored the history.

**How it shows.** A writer restarts its sequence between the end of a period and the collection of its entry, and the restart is replaced. A context of 0.2.0 with a writer floor, which needs over 256 writers in the key, then arrives. An old copy of the restart can return.

**Cause.** The floor drops the superseded entries below each entry that it drops. Release 0.4.1 accepted no restart before the watermark, so none could be among them.

**Fix.** A dropped entry takes only the lower entries that it can have superseded: those whose stamp or removal time is within its bound.
The first version compared with the highest bound of all dropped entries. Seed 7030 then showed a permanent entry of a lower sequence taking the restart with it.

**Cost.** An entry of 0.4.1 has no removal time of its own. If its write had a stalled horizon and a stamp beyond the dropped entry's bound, it now stays, and can remove that write from the replicas with the floor as in [VE-3](VE-3.md).
That needs a replica which lacked the floor throughout the upgrade. It follows from the code, and was not run.

**Test.** `FloorModelTest` no longer delays restarts under such contexts. Seed 736 failed without the fix, and 25,000 seeds pass with it. It has not run on real processes.
