# BK-13: A floor of the target covers a restored value that it never saw

Status: open (tried)

The backup documentation of 0.2.0 mentioned it. `RestoreModelTest` has to avoid it.

**Cause.** A floor covers every version below a time. A key that was lost and then written with contexts has a floor above the values of the backup.

**Tried.** Two designs were worked out, and neither was built. Lifting the restored times above the floor revives replaced values in a repeated restore, because both histories leave the same state.
A floor that is a set of intervals tells them apart, but changes the formats of states and contexts.

**Tests.** `RestoredStateTest.floorOfRewrittenKeySparesRestoredValue` is expected to fail.
