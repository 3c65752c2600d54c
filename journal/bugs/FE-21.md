# FE-21: A feed page of wide keys stops increments and links

Status: fixed

An independent tester (a model) left it as a lead, and the feed's fixer (a model) reproduced it in the simulator. A page of 15 keys with 9,000 writers each had 270,000 metadata entries.
`BackupPage` decodes at most 262,144, and each retry got the same page. It was not run on real processes.

**Cause.** A page's metadata limit counted the results of consumers, and a backup's page has none. A page whose first selection passed no entry had no limit at all.

**Fix.** `MetadataBudget` counts both kinds of page, in both selections.

**Tests.** `ChangeFeedTest.backupPageOfWideKeysStaysWithinTheLimitOfItsReader` failed without the fix.

**Cost.** A backup's page ends after 65,536 metadata entries, and the next one reads its other keys again.
