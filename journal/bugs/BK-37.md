# BK-37: A restore during the upgrade from 0.3.0 deletes values

Status: fixed

**Found by.** The independent upgrade tester (a model).

**How it showed.** With one of three nodes upgraded, `weir restore` was not refused, and removed restarted sequences that had got `OK`.

**Cause.** Only the new nodes checked the gate. The command took their 503 for a transient failure, and sent the page to a node of 0.3.0, which applied that release's rule.

**Fix.** `PageClient` sends no page or check until a layout has shown the open gate. The gate never closes, and the cluster then refuses 0.3.0, so one such layout covers every node. A link waits for it.

**Tried.** A parameter that 0.3.0 rejects was not added, because 0.4.0 rejects unknown parameters too.

**What remains.** The command of 0.4.0 keeps the bug, since a node of 0.3.0 accepts its pages.

**Tests.** `CompletenessTest.noPageIsSentDuringUpgradeFromRelease030` fails without the fix. `restore_during_upgrade_deletes_values.py` passes.

**Cost.** A cluster of 0.3.0 needs that release's `weir restore`.
