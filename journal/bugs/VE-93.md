# VE-93: A saved context of 0.2.0 can let a replaced restart return

Status: open

**Found by** the developer of [the join](../merge-rule.md#what-stays-for-old-data) (a model), in seed 736 of `FloorModelTest`. The model was then narrowed, and an independent review restored the history.

**How it shows.** A writer restarts its sequence between the end of a period and the collection of its entry, and the restart is replaced. A context of 0.2.0 with a writer floor, which needs over 256 writers in the key, then arrives. An old copy of the restart can return.

**Cause.** The floor drops the superseded entries below each entry that it drops. Release 0.4.1 accepted no restart before the watermark, so none could be among them.

**Test.** `FloorModelTest.legacyContextRevivesNoRestartThatPrecededTheWatermark` is expected to fail. It has not run on real processes.
