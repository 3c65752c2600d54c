# VE-97: A sequence check runs with the stamp of a stopped clock

Status: fixed

**Found by** the simulator, in seed 1000140238 at 5f64a5a0.

**How it showed.** All hosts lost power for 16 s. A write with a writer and a context reached a node 94 ms after its start. It got `OVERLOADED`, "replaced by" a higher sequence whose period had ended 14 s earlier. Nothing was stored.

**Cause**, from the trace and the code. `WriteOperation.start` waits for a stopped clock, but `SequenceChecker` runs before it. The check therefore has a stamp from before the downtime,
and `SequenceCheckService` raises it only to its horizon floor. If two replicas refuse that stamp, the answer would be a false `SUPERSEDED`. No seed showed that, but a directed test did, in all four timings.

**Attempts.** Holding every write in the start-up queue while the clock is stopped failed four tests: an isolated coordinator's plain writes must go on and be stamped again.

**Fix.** A check whose stamp came from a stopped clock answers a replica's refusal with `OVERLOADED` and the advice to retry. Nothing is stored, so that is true.
The first version read the clock's state when the check began, so a write whose context was still being verified could pass the end of the stop with its old stamp. The write now records that state with its stamp. No test has that timing.

**Test.** `SequenceCheckTest.periodThatEndedInAnOutageReplacesNoWrite`.
