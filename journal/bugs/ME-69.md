# ME-69: A write ignores the copy of a node that has become a holder again

Status: fixed

**Found by** seed 820003432 of the random simulation.

**How it showed.** After a forced removal and an aborted transfer, a write got `UNAVAILABLE` although the coordinator and the transfer's former target had both stored it.

**Cause.** The abort dropped the target from the holders, and a later view made it a fallback. A reply from between the two views named the holders without it.
The coordinator kept that list for the rest of the write, also after its own view had the new fallback. Adding a holder raises no holder epoch, so no later reply could replace the list.

**Fix.** Invariant: a reply's list restricts the copies only while its holder epoch is above that of the coordinator's latest view. A view with that epoch has every drop that the reply knew.
A write that starts in that view gets no list at all, so the rule counts no node that a new write would not count. `holders.pml` was not changed.

**Test.** `BoundedHoldersTest.copyOfAnAbortedTargetCountsOnceItIsAFallback` fails without the fix, with the seed's error. The seed passes.

**Cost.** None.
