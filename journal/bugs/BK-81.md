# BK-81: A refused increment did not name the cause

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** After the loss of a write's only copy, an increment failed with "the cluster no longer retains all changes since the last copy".

**Cause.** The command replaced the node's message by one text for every expired cursor.

**Fix.** The command and a link's status repeat the node's cause, without its advice for consumers.

**Test.** `CompletenessTest.refusedIncrementNamesTheCause` failed before. `linkLogsTheCauseOfALossInStandby` checks the link's log.

**Cost.** None.
