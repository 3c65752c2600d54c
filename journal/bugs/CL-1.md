# CL-1: The Java client reported `SUPERSEDED` for a write whose context deleted a value

Status: fixed

**Found by** the random checker of the independent history tester (a model). With one node cut off from its peers, 10 to 35 of 60 keys lost their only value.

**Cause.** One coordinator stored the write and answered `UNAVAILABLE`. The next answered `SUPERSEDED` for a permanent marker, which the client took to cover all attempts.
It covered their value, but not their context.

**Fix.** An answer holds only for its own attempt, by the rule of [VE-8](VE-8.md). The client reports `SUPERSEDED` only if every sent attempt was refused, and otherwise waits for the others or
reports an unknown outcome. `SIBLINGS` for a write with a context had the same mistake and has the same fix.

**Tests.** `ClientDirectTest.reportsUnknownOutcomeIfAnEarlierAttemptMayHaveStoredTheContext` failed without the fix. `java_superseded_write_removes_value.py` passes,
but [VE-1](VE-1.md) alone would stop its first attempt.

**Cost.** A late write with a context and a lost or silent attempt ends as `OutcomeUnknownException` ([CL-26](CL-26.md) has the others), at worst after the client's timeout. Older clients keep the bug if the higher sequence arrives between two attempts.
