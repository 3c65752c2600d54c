# VE-33: A restarted sequence is refused after a context replaces its value

Status: open (not reached)

**Found by.** The simulation, with seed 31001017 on 6b1e0173.

**How it showed.** A writer had restarted its sequence, and 57 got `OK`. A context replaced that value, and 58 then got `SUPERSEDED` by the sequence from before the restart. One node had a restored disk, and others a stale view.

**Cause.** By reading: a replica whose watermark has not passed the old marker recognizes a restart only by a lower version that it still holds.

**Fix.** None was built. The lower sequence's marker could serve as that evidence.

**Tests.** `RandomSimulationTest.restartedSequenceContinuesAfterAContextReplacesItsValue` is the expected failure. It has not been shown on real processes.
