# VE-93: A saved context of 0.2.0 can let a replaced restart return

Status: open

**Found by** the developer of [the join](../merge-rule.md#what-stays-for-old-data) (a model), in seed 736 of `FloorModelTest`. The model was then narrowed, and an independent review restored the history.

**How it shows.** A writer restarts its sequence between the end of a period and the collection of its entry, and the restart is replaced. A context of 0.2.0 with a writer floor, which needs over 256 writers in the key, then arrives. An old copy of the restart can return.

**Cause.** The floor drops the superseded entries below each entry that it drops. Release 0.4.1 accepted no restart before the watermark, so none could be among them.

**Tried, and reverted.** In commit 31395981, a dropped entry took only the lower entries whose stamp or removal time was within its bound. 25,000 seeds passed.
But an entry of 0.4.1 has no removal time of its own. If its write had a stalled horizon and a stamp beyond the dropped entry's bound, it stayed, and removed that acknowledged write from the replicas with the floor as in [VE-3](VE-3.md).
Such an entry equals that of a replaced restart, because an entry does not record its write's horizon. A returned value is the lesser harm.

**Tests.** `FloorModelTest.legacyContextRevivesNoRestartThatPrecededTheWatermark` is expected to fail. `KeyStateTest.entryThatRelease041SupersededBeforeALegacyFloorRemovesNoRestartWithAStalledHorizon` fails with the reverted fix. Neither case has run on real processes.
