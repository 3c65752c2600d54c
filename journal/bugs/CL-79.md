# CL-79: A suspended `weir changes`, `weir scan` or `weir export` exits without a retry

Status: fixed

**Found by.** The independent clients tester (a model), by reading.

**How it showed.** `weir changes` was suspended for over 32 s with a request in flight, while the nodes restarted. When it resumed, it exited with 1 although they ran again.

**Cause.** The 30 s of a page's retries included the suspension.

**Fix.** `RetryDeadline` reads the clock every 200 ms, and counts at most 1 s of each gap. Starting the deadline at the first failure would have missed a suspension during the retries.

**Tests.** `PageSourceTest.countsAPauseAsOneSecondOfTheRetryTimeout` failed with the whole gap counted. In the same scenario, the fixed command kept running.

**Cost.** One timer per page.
