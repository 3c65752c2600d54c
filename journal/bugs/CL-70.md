# CL-70: A resumed export mixes two clusters

Status: fixed

**Found by.** An independent tester (a model), by reading. A unit test showed it. It was not run on real processes.

**How it showed.** An export whose shards were each finished or unstarted resumed against another cluster, and succeeded. With a saved cursor it failed, but had first appended that cluster's pages for the unstarted shards, which a later resume kept.

**Cause.** Only a cursor names its cluster, and each shard checked only its own.

**Fix.** A resumed export first sends one saved cursor. If it has none, it starts again.

**Tests.** Both cases of `ExportTest.resumedExportNeverMixesTwoClusters` failed before.

**Cost.** An export that is interrupted between its last page and the rename of its file is repeated whole.
