# BK-14: A sequence that restarted between two restored backups can be lost

Status: open (tried)

`RestoreModelTest` found it.

**Cause.** The earlier backup brings a marker that the source had forgotten when the sequence restarted. If a writer floor dropped it, it is permanent, and another cluster cannot apply that floor.
If the target's stamp clock is behind the source's, its bound has not passed there.

**Tried.** A replica that holds a finite marker from the same source lifts the later value's horizon above it, which fixes restores that follow each other. A replica that missed the earlier backup keeps the lower horizon, which wins a merge.
Moving bounds back by wall time would fix that, but lets fast clocks end live values.

**Tests.** Two tests of `RestoredStateTest` are expected to fail.
