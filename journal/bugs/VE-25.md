# VE-25: A context of 0.1.0 removed a restarted sequence

Status: fixed

**Found by** the independent client tester (a model). A context from before the upgrade removed a later `OK` write on 100 of 100 keys.
With a `WRITER`, such a context always got `OVERLOADED` if it had seen another writer's expiring value.

**Cause.** That format has no bounds, so the decoder gave each marker one of 10 minutes from the time of use.

**Fix.** Invariant: a context carries no later bound than the write that it saw. `ContextVerification` replaces each such marker by the owners' marker for the same write, and drops it once all owners have answered without one.

**Tests.** `ContextTest.format1ContextReplacesWhatItSawButNoRestartedSequence` and `writerMayUseAFormat1ContextThatSawAnExpiringValue` failed without the fix. `format1_context_removes_restarted_sequence.py` passes.

**Cost.** One round trip for such a context. It gets `OVERLOADED` if an owner is down and the others lack one of its markers. An owner of 0.2.0 confirms any context, so the bug lasts until the rolling upgrade ends.
