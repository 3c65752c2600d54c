# TI-13: Every write waits 200 ms for a stalled replica that is not cooled down

Status: fixed

**Found by.** the independent follow-up reviewer (a model). The fix of [VE-5](VE-5.md) caused it; no release has it.

**How it showed.** With two stalled disks and one killed node of five, the median of a pipeline of plain writes rose from 16 to 208 ms.

**Cause.** A write waits for its only usable replica before it goes to a fallback. At most a third of the peers cool down, so the second stalled replica stayed usable.

**Fix.** A write does not wait for a replica that has already left another write unanswered for that long.

**Tests.** `ContextTest.onlyTheFirstWritesWaitForAStalledReplicaThatIsNotCooledDown`, in simulated time, and `stalled_replicas_delay_writes.py` failed without the fix.

**Cost.** None: after the wait, such a write went to the fallbacks as well.
