# ME-17: A read fails if its replies lack the lag of their stamps

Status: fixed

**Found by.** `LaggingStampTest`, after the fix of ME-1 changed its schedule.

**How it showed.** The first read after a network partition healed got `UNAVAILABLE`. It was not shown on real processes.

**Cause.** The first messages of nodes with lagging stamp clocks are dropped, and the read waited for them.

**Fix.** A dropped read reply ends its attempt, and the read asks again.

**Tests.** `LaggingStampTest.readSucceedsIfItsRepliesAreTheFirstMessagesOfTheLaggingNodes` fails on 0.2.0.

**Cost.** None.
