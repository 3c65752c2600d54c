# BK-67: An increment does not yield to clients

Status: fixed

**Found by.** The review that listed the promises (by models), as a contradiction in the documentation. Its effect on clients was not measured.

**How it showed.** A full backup's pages pass the background scheduler. An increment's took none of its budget.

**Cause.** An increment reads the change feed, which is served in the foreground.

**Fix.** The node that serves a page holds its reply until the scheduler has admitted its cost, for at most 10 s.
Keys that were written since the increment began cost nothing, because an increment ends only when it has caught up with the clients. A link still reads in the foreground.

**Tests.** `StandbyTest.incrementIsAdmittedAsBackgroundWork` failed before.

**Cost.** An increment takes longer under load, and must still reach each partition within `changes.retention_ms`.

## The fix let chains expire

The independent feed tester (a model) slowed every sync by 25 ms under 8 MB/s of writes. The budget fell below the clients' rate, and an increment expired after about 40 s that took 5 s without yielding.

**Fix.** A page yields only while the start of the previous backup is in the newer half of what the serving node's log retains, by time or by its size limit.

**Tried.** The cursor's resolved stamp as its age. It lags with the watermark, and an increment in a new cluster did not yield.

**Tests.** `BackupFaultTest.incrementYieldsOnlyInTheFirstHalfOfTheRetention` fails without the limit. `increment_expires_under_steady_load.py` passes (one run). `StandbyTest.incrementIsAdmittedAsBackgroundWork` now runs first, because other tests trim the logs of its cluster.

**Cost.** A late increment reads in the foreground, as in 0.4.0. An increment that needs over half of the retention without yielding can still expire where 0.4.0's would not, and the size limit counts only once the log has reached it.
