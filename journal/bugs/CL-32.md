# CL-32: A pipeline refuses healthy keys behind reads without a quorum

Status: partly fixed

**Found by.** The independent tester of the client fixes (a model).

**How it showed.** With two of five nodes paused, plain writes and reads with three running replicas got `OVERLOADED` behind failing reads, over HTTP and between RESP barriers. 0.2.0 passes.

**Cause.** The fix of [TI-5](TI-5.md) charged every failure's time to the later requests.

**Fix.** Only a failed write's time is charged. Any two nodes can store a plain write, so its failure predicts the next one's.

**Tests.** `pipeline_fails_keys_with_quorum.py` failed before the fix, and passes.
`UnavailableKeyTest.readsWithoutAQuorumSpendNoTimeOfAWriteBehindABarrier` and `HttpConnectionTest.onlyAFailureToStoreSpendsTimeOfThePipelinedWriteBehindIt` fail without it.

**Cost.** Reads that run one at a time each have their own timeout again: 60 over HTTP took 2.4 s.

## Writes with a writer and a context

The next independent tester (a model) showed the same refusals over HTTP behind such writes. They need their key's read quorum, so their failures are no longer charged either.
To keep their own pipeline within 2 s, the sequence check now fails after the hedge delay once two replicas have been silent for a second, as a read does.
`UnavailableKeyTest.sequenceChecksWithoutAQuorumNeitherFailNorDelayAPlainWrite` and the HTTP test's second case failed without the fix. The script is `pipeline_fails_plain_writes_behind_context_writes.py`.

That reopened [TI-5](TI-5.md), as another independent tester (a model) showed. With two of three disks stalled, the check passes and the write times out, so 10 pipelined writes took 15.1 s.
A 503 of such a write is charged again, since a failed check gives 429. The HTTP test's second case now fails with the check's real code, and its third case failed without this fix.
The script is `context_write_pipeline_delays_errors.py`.

## What remains

The cost above breaks the promise that all commands without a quorum fail within one deadline, as an independent review of the promises (a model) found.
Each read or sequence check that runs alone still waits the hedge delay for its silent replicas. Charging that time to later requests was this bug.
Failing without asking them would refuse requests just after they return. That was not built.

`UnavailableKeyTest.serialReadsWithoutAQuorumFailWithinOneDeadline` (5.2 s of simulated time for 300) and `serialSequenceChecksWithoutAQuorumFailWithinOneDeadline` (3.9 s) are expected to fail.
So is `pipeline_fails_keys_with_quorum.py --deadline`: 300 HTTP reads took 6.3 s, as on 0.2.0. Its control passes.

For writes with a writer and a context, that remainder is a regression of the fix above. With two nodes paused, 100 such HTTP writes took 2.5 to 4.2 s, against 1.7 s before it (`context_write_pipeline_delays_errors.py pause --deep`).
