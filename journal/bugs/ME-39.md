# ME-39: A disk that cannot be read counts as healthy

Status: fixed

**Found by** the independent membership and upgrade testers (models).

**How it showed.** With `DISK_ERROR` on one node, `can-stop` permitted the stop of another, and 1,000 of 1,000 reads failed. The readiness probe passed, no alert fired, and the node was never absent.

**Cause.** Five consumers tested different fields of `StoreStatus`. Only the data loss check read `fault` and `recentReadError`.

**Fix.** `DiskCondition` is the one assessment. An unreliable disk makes the node `failing`, fails `/readyz/caught-up`, is no copy for `can-stop`, and is an absence. `can-stop` counts no voter that cannot sync. The alerts cover `DISK_ERROR`, `DISK_FULL`, `READS_FAILING` and `CATCHING_UP`.

**Not done.** Such a node is not excluded from its quorums. One bad sector would cost its vote for 30 s, and a second failure would then stop reads that it can serve.

**Tests.** `WorkingNodeTest.impairedNodeIsNoCopyAndIsRestored`, `HealthRulesTest`, and the five scripts of its cases.

**Cost.** One failed read makes a node `failing` for 30 s, and lists it as absent for about 40 s. It is no new target of a transfer meanwhile. A node whose reads fail only under traffic is readmitted once it is empty, and restored again after another timeout.
