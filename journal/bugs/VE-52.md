# VE-52: Repair never delivered a retry's bound or a refused write's marker

Status: fixed

**Found by** the independent history and versions testers (both models), on 0.4.0.

**How it showed.** One replica missed a retry, or the marker of a lower sequence. It forgot the key early, and stored a write that the others refused. That value appeared in 50 of 50 keys although it got `SUPERSEDED`, and survived its writer's delete.

**Cause.** Repair finds a change through a version above the watermark. Both changes left none. [VE-49](VE-49.md) had seen this, and only excused it in the verification.

**Fix.** `WriteRule` already left a derived tombstone for a superseded context. It now does so for every write that adds a marker or raises a bound, and is later than all remaining versions.
Client writes, repairs and replays share that step, in both orders of arrival. The excuse of VE-49 is deleted.

Copies that 0.4.0 left unequal have no such tombstone. A full repair makes them equal (`fullRepairDeliversABoundThatHasNoVersion`).

**Tests.** `MissedRetryTest`, and `BulkWritesTest.laterBoundOfARetryKeepsItsStampAcrossAPowerLoss`. The simulator had compared only values at convergence, and now compares markers too. Without the fix, seed 70 of `LATE_CONTEXTS` failed.

`StoreModelTest` compared the store with a plain merge, and failed on a derived tombstone in the first full run. Its model now accepts exactly the tombstone that an attempted write of that key derives.

**Cost.** A retry that raises its bound, which happens at most 64 times in a period, adds two metadata entries until the watermark passes it.
