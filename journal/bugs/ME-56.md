# ME-56: A transient read error on one node suspends the restoration of a dead node

Status: fixed

**Found by** the independent membership tester (a model). PROMISE (M10). A regression of ME-39; 0.4.0 restores after 63 s.

**How it showed.** One of 6 nodes is dead. Once a minute, one local read on another node gets EIO (3 to 5 disk calls). `node.absence_timeout_ms=60000`. After 170 s the dead node keeps all 16 partitions, "because over a quarter of the hosts are absent". The status then shows five healthy nodes and no check for the second one. All 500 quorum reads succeed.

**Cause.** One failed read makes a node degraded for 30 s, which is an absence. `AbsenceSupervisor.Round.absentNodes` passes it to `OutageRule`, and `RECENT_OUTAGE` lasts another timeout. By the code, with the defaults and 4 to 7 hosts, one failed read per 10 minutes keeps partitions at two copies indefinitely. ME-46's slow disks count in the same way.

**Fix.** A degraded member counts towards an outage only once it is overdue. The flag `degraded` lasts until the absence ends or the member stops working, since the last 10 s of the absence would otherwise count.

**Tests.** `WorkingNodeTest.transientImpairmentDoesNotSuspendTheRestorationOfADeadNode` and `read_error_suspends_restoration_of_dead_node.py`.

**Cost.** None measured. An impairment that lasts a whole timeout still counts.
