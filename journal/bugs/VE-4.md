# VE-4: Collection under a writer floor stops every replica

Status: fixed

**Found by** the independent versions tester (a model). All three replicas exited with a `NullPointerException`, and again after each restart.

**Cause.** A retry had given a version a later timestamp than its marker, with the floor between the two. When collection removed the writer's other marker, the floor dropped the writer but not its version.

**Fix.** A floor drops a marker together with its version ([VE-3](VE-3.md)), and collection applies it first, which also repairs a state that 0.2.0 stored. Invariant: every version has its marker or range.

The store checks that invariant before it keeps the result of a write, a repair or a collection. An exception there leaves the key unchanged and raises `KEY_ERROR`. Exceptions in the merges that
repair makes outside the store, and an undecodable row, still stop the process. The decoder's fuzz test found no state that throws, in 1,000,000 inputs.

**Tests.** `KeyStateTest.storedVersionWhoseMarkerIsBelowTheFloorIsCollectedWithIt`, `FloorModelTest.retriesLeaveOnlyStatesThatCanBeCollectedAndStored` and `KeyErrorsTest` failed without their fixes.
`collection_under_writer_floor_stops_replicas.py` passes. It was not run on a directory of 0.2.0.

**Cost.** One lookup for each version of a written key, and a new health code.
