# ME-44: A node in a crash loop is never overdue

Status: fixed

**Found by** the independent membership tester (a model).

**How it showed.** After 17 crashes, and 72 of 123 s down, the node had no absence.

**Cause.** An absence began only after 10 s of consecutive failures.

**Fix.** An outage starts at a failed poll, and ends after 10 s of answers. It becomes an absence with a failure 10 s after its start.

**Tests.** `WorkingNodeTest.nodeInACrashLoopIsRestored`, and `crash_looping_node_is_never_overdue.py`.

**Cost.** Several restarts in quick succession change the view.
