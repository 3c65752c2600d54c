# CL-7: The Java client's own hedge reported an applied write as `SUPERSEDED`

Status: fixed

**Found by** the independent clients tester (a model): 41 of 29,860 read-modify-writes got `SUPERSEDED`, and quorum reads had returned all of them.

**Cause.** Another writer read and replaced the first attempt. The hedge was then refused, and the client failed the write without waiting for the first reply.

**Fix.** That of [CL-1](CL-1.md): the client waits, and reports the first attempt's `OK`. A coordinator had the same mistake among its own copies; see [VE-8](VE-8.md).

**Tests.** `ClientDirectTest.supersededHedgeWaitsForTheAttemptThatWasApplied` failed without the fix. `hedge_reports_applied_write_as_superseded.py` passes.

**Cost.** A refused hedge no longer shortens the wait for a slow node. The fix caused [CL-26](CL-26.md). Older clients keep the bug.
