# ME-72: The reboot of an absent node prevents its own removal

Status: fixed

**Found by** the simulator, in seed 900000485. A copy of an absent node took its name and then stopped. The original was refused its name for good, because "a related node rebooted or lost data", although none had.

**Cause.** A node is among its own related nodes. One that returned after a reboot or a move, while it was still withdrawn, therefore reported itself as a possible holder of what it had lost, and the view marked its absence as unconfirmed.
If it failed again before the absence ended, its forced removal or replacement needed `--accept-data-loss`. A machine that boots for a few seconds is enough.

**Fix.** Invariant: only another node's loss marks an absence. The last copy of a write that a node has lost cannot be on that node, and the data loss check already ignores a node's own tracking.
The returned node now awaits its own confirmation, like any other member after a reboot.

**Tests.** `AbsenceFenceTest.rebootOfAnAbsentNodeDoesNotPreventItsOwnRemoval` failed without the fix, and the seed passes. It has not run on real processes.

**Cost.** None. A mark that is already in the view stays until the absence ends.
