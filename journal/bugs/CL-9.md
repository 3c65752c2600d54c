# CL-9: One exception in `overdueListener` ends all timeouts

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After the listener threw once, 56 of 100 futures were incomplete after 15 s.

**Cause.** The listener ran inside the periodic task that enforces timeouts, and an exception cancels such a task.

**Fix.** The listener's exception is logged. It is the only application code that the timer calls outside a future.

**Tests.** `OverdueDetectorTest.continuesAfterExceptionOfListener` failed before the fix. `overdue_listener_stops_timeouts.py` passes.

**Cost.** None.
