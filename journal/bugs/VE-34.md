# VE-34: A quorum read shows a hinted value 5 s after its TTL

Status: open (not reached)

**Found by.** The simulation, with seed 32002547 on 27a7f280.

**How it showed.** A write with a TTL of 4 s got `HINTED`, and a quorum read returned it 9 s later.

**Cause.** It was not traced.

**Fix.** None was built.

**Tests.** `RandomSimulationTest.hintedValueEndsWithItsTtl` is the expected failure. It has not been shown on real processes.
