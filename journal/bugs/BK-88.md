# BK-88: A retry in the primary brings back a value that the standby has replaced

Status: fixed

**Found by** [the independent tester of the merge rule](../testers-merge-rule.md) (a model), on real processes. No release has it.

**How it showed.** A link of 0.4.1 copied a writer's value, and both clusters were upgraded. The standby deleted or replaced the value with a context, and a link took that to the primary.
A retry of the write in the primary, before or after that link, got `OK` and stayed visible. That happened to 2 of 6,000 keys with random histories.

**Cause.** Release 0.4.1 limited the cover bound of each imported entry to the time of the copy. Back in its source, the replaced entry removed only the attempts up to that limit. `CoverBounds.removeDeletedRetries` had prevented that, and was deleted with the old restore.

**Fix.** `LegacyImports.extendRemovals` removes the write until the entry's own bound, in both directions of an import. It adds no coverage of lower sequences, so a restart that 0.4.1 has spared stays.

**Test.** `LegacyImportTest.deleteInTheStandbyRemovesLaterRetriesInThePrimary` failed without the fix. Its control has no limit.
