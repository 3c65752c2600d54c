# CL-55: Large writes make another connection's ordered pipeline fail

Status: fixed

**Found by.** A design review of 0.4.0 (a model). The independent guards tester (a model) reproduced it.

**How it showed.** With `admission.max_requests=256` and one write of 1 MiB in flight, 365 and 495 of 500 small pipelined writes got `OVERLOADED`.

**Cause.** The guard against floods subtracted weights, one per 4 KiB, from a limit of requests. It also applied to connections that already get backpressure.

**Fix.** It compares requests with `admission.max_requests` and bytes with `admission.max_write_bytes`, and applies only to an unordered or a stalled connection.

**Tests.** `WriteWindowsTest.largeWriteCountsOnceTowardsTheLimitOfRequests` fails without the fix. `large_writes_fail_ordered_pipeline.py` passes, also with `--default-count`.

**Cost.** While congestion lowers the limit of requests, one connection may hold more large writes than before, within the limit of bytes.
