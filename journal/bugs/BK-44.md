# BK-44: One node with blocked reads stalls a backup or a link

Status: fixed

**Found by.** An earlier tester, and the independent backup tester (a model).

**How it showed.** A backup of 3 s had 3 of 32 files after 60 s. One such node in a standby stopped every stream.

**Cause.** Each page waited 20 s for the node, which passed all health checks.

**Fix.** `ReplicaCalls` counts a node as overdue while it has a call that exceeds 1 s and three times the mean latency. A read then asks the next replica, a restore ends at its quorum, and later pages call that node only if the quorum needs it.

**Tests.** `BackupFaultTest.pagesDoNotWaitForHealthyNodeThatAnswersNone` fails without the fix. Both `blocked_reads_of_one_*` scripts pass, and the link caught up in 5 s.

**Cost.** An overdue replica gets restored keys by repair.
