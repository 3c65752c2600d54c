# ME-13: Catch-up's wait can end before writes in flight do

Status: partly fixed

**Found by.** The design review (a model), by reading.

**How it showed.** It was not shown on real processes.

**Cause.** The wait was 2 s from the start of the process, so a log replay could use it up.

**Fix.** The wait is derived from the lease, the stamp floor and the deadline, and counts from the claims at both replicas. The tracking of last copies and fenced targets use the same constant.

`weir status --wait` exits with 0 only when every node's lag is shorter than the time since the command started, so all earlier writes have 3 copies. That takes a few seconds more.

Two parts are open. Plain status tolerates 10 s of replication lag, so it can be `HEALTHY` while a recent write has two copies. One disk may still be lost then. An exact check would make each status request wait for several exchange rounds, and was not built.
The arguments for the safety of the metadata log's recovery were not revisited, and no failure is known.

**Tests.** `CatchUpTest.coversWriteInFlightFromAProcessThatRanDuringTheReplay` failed before. `ClusterStatusTest.statusIsNotHealthyWhileARecentWriteLacksItsThirdCopy` is the expected failure. `StatusCommandsTest.lagFromBeforeTheCommandBlocksARestart` and `runbook_procedures.py missing-copies` cover `--wait`; neither was run without the change.

**Cost.** After a reboot, a disk loss or corruption, a node counts for quorums 3 to 5 s later. After a power loss on all nodes, quorum reads return that much later. Writes do not wait.
