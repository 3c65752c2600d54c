# ME-79: A restarted node fails a write whose only other healthy holder is a transfer target

Status: fixed

**Found by** the simulator, in seed 1100002536.

**How it showed.** A fallback restarted, and reached only a node that had just joined. That node stored the write, but the coordinator refused its own copy until the deadline. The client got `UNAVAILABLE` beside two healthy holders.

**Cause.** A restarted node stores its own copy only after it has a peer's stamp clock. It asked the replicas and fallbacks of the write's first view, but sent copies to all holders of its latest view. Those include the transfer target.

**Fix.** Invariant: a write asks for the clock of every usable node that can store its second copy. `OwnCopy` now uses the list of `FallbackSelector`.

**Test.** `NewHolderWriteTest.restartedFallbackWritesWithATransferTarget` failed without the fix. The seed passes, but the fixes change its course. It has not run on real processes.

**Cost.** A write that waits for a clock asks one more node during a transfer. During an upgrade from 0.3.0 it asks up to 16 more. Each has at most one such request in flight.
