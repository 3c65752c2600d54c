# BK-13: A floor of the target covers a restored value that it never saw

Status: partly fixed

The backup documentation of 0.2.0 mentioned it. `RestoreModelTest` has to avoid it.

**Cause.** A floor covers every version below a time. A key that was lost and then written with contexts has a floor above the values of the backup.

**Tried.** A writer's value in another cluster is lifted above the floor at its first restore ([BK-7](BK-7.md)). The same cluster has no import entry, and neither has a key that 0.2.0 restored,
so lifting there would revive replaced values.
A floor that is a set of intervals tells them apart, but changes the formats of states and contexts. It was not built.

**Tests.** `RestoredStateTest.floorOfRewrittenKeySparesRestoredValue` is expected to fail.
