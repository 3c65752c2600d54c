# BK-67: An increment does not yield to clients

Status: fixed

**Found by.** The review that listed the promises (by models), as a contradiction in the documentation. Its effect on clients was not measured.

**How it showed.** A full backup's pages pass the background scheduler. An increment's took none of its budget.

**Cause.** An increment reads the change feed, which is served in the foreground.

**Fix.** The node that serves a page holds its reply until the scheduler has admitted its cost, for at most 10 s.
Keys that were written since the increment began cost nothing, because an increment ends only when it has caught up with the clients. A link still reads in the foreground.

**Tests.** `StandbyTest.incrementIsAdmittedAsBackgroundWork` failed before.

**Cost.** An increment takes longer under load, and must still reach each partition within `changes.retention_ms`.
