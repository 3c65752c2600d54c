# ME-13: Catch-up's wait can end before writes in flight do

Status: fixed

**Found by.** The design review (a model), by reading.

**How it showed.** It was not shown on real processes.

**Cause.** The wait was 2 s from the start of the process, so a log replay could use it up.

**Fix.** The wait is derived from the lease, the stamp floor and the deadline, and counts from the claims at both replicas. The tracking of last copies and fenced targets use the same constant.

`weir status --wait` exits with 0 only when every node's lag is shorter than the time since the command started, so all earlier writes have 3 copies. That takes a few seconds more.

Plain `weir status` applies the same rule for up to 5 s, and otherwise reports `COPIES_MISSING`. On five nodes at 4,000 writes/s, it took 2.1 to 2.7 s.

Two parts are open. The API, the metrics and the dashboard tolerate 10 s of replication lag, so they can show no failed check while a recent write has two copies. One disk may still be lost then. They cannot wait as the command does, since the dashboard takes a status that is 1 s late for a fault.
The arguments for the safety of the metadata log's recovery were not revisited, and no failure is known.

**Tests.** `CatchUpTest.coversWriteInFlightFromAProcessThatRanDuringTheReplay` failed before. `ClusterStatusTest.statusIsNotHealthyWhileARecentWriteLacksItsThirdCopy` is the expected failure. `StatusCommandsTest.lagFromBeforeTheCommandBlocksARestart` and `runbook_procedures.py missing-copies` cover `--wait`. The first fails without the change, as does `statusIsHealthyOnlyOnceEarlierWritesHaveTheirCopies`.

**Cost.** After a reboot, a disk loss or corruption, a node counts for quorums 3 to 5 s later. After a power loss on all nodes, quorum reads return that much later. Writes do not wait. A healthy `weir status` takes up to 5 s.

## Why no fix is possible

This concerns a status that does not wait. A write is acknowledged with two copies, so under constant writes some lack their third at every moment. Such a status must tolerate a lag, or never be healthy.
On five simulated nodes without a fault, at 500 writes/s, the highest replication lag was above 0 in all 400 samples, with a median of 1.2 s and a maximum of 2.0 s.
A lower limit than 10 s would therefore only shorten the window, and was not set.

## 0.4.0: the status has a time

A status that does not wait cannot speak for the latest writes, but it can say which writes it covers. `replicated_until_millis` is the start of the request minus the highest sync lag or hint age.
It is absent unless every member has reported, is caught up and tracks no loss. The dashboard shows it, and the metrics already had both terms.
`ClusterStatusTest.replicatedTimePassesAWriteOnlyOnceItHasItsThirdCopy` replaces the expected failure.
