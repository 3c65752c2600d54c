# CL-31: HTTP refuses single writes after a failed pipeline

Status: fixed

**Found by.** The independent tester of the client fixes (a model).

**How it showed.** After two pipelined writes had failed, that connection's single writes got 429 for 650 ms on a healthy cluster, with a false waiting time. 0.2.0 passes.

**Cause.** The fix of [TI-5](TI-5.md) did not know when later requests had arrived, and took all of them for pipelined during half a timeout.

**Fix.** Invariant: a request is never charged more than the time since its input can have arrived. The port reads up to 8 KiB ahead, and input that may have waited in the kernel keeps the previous read's time.

**Tests.** `PipelineDeadlineTest.requestSentAfterAFailedPipelineHasAWholeTimeout` and `http_retry_fails_after_recovery.py` failed before the fix. The neighbouring test now passes its pipelined requests' true arrival time; its expected values are unchanged.

**Cost.** A connection can buffer 8 KiB more.

## Pipelines of more than 8 KiB

The next independent tester (a model) saw up to 736 writes of such a pipeline refused, 0.2 to 0.6 s after the quorum had returned. Its input kept an old arrival time, and no request was attempted any more.
A failing pipeline now gets an attempt of 50 ms after each 100 ms without one, and a stored write ends the charge.
`PipelineDeadlineTest.endlessPipelineGetsAttemptsUntilOneSucceeds` guards the attempts. The script is `http_pipeline_after_recovery.py`.
Advancing the arrival time after a short read was tried too, and undone. The 200 HTTP writes of `ordered_pipeline_delays_errors.py` then took 3.56 s, because part of them got a new timeout.

That test calls a method that the fix added, so it could not be seen to fail. `HttpConnectionTest.expiredPipelineGetsAnAttemptWhoseSuccessEndsTheCharge` sends a pipeline of over 8 KiB through a connection.
With the fix reverted it failed: the write was charged 1.27 s of its timeout of 1 s.
