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

## Serial requests behind silent replicas

The cost above broke the promise that all commands without a quorum fail within one deadline, as an independent review of the promises (a model) found.
Each request that ran alone waited the hedge delay for its silent replicas. 300 HTTP reads took 6.3 s, as on 0.2.0. 100 HTTP writes with a writer and a context took 2.5 to 4.2 s, against 1.7 s before the fix above.

**Fix.** The wait now belongs to the peer instead of the connection, so it affects no key with a quorum. Once a request has waited for a silent peer and found no quorum, reads, range reads and sequence checks
skip that peer for 100 ms, or until it sends anything. A sequence check that began before its replicas became silent also ends when they do.

| `UnavailableKeyTest`, 300 serial requests | Simulated time without the fix |
|---|---|
| `serialReadsWithoutAQuorumFailWithinOneDeadline` | 5.2 s |
| `serialSequenceChecksWithoutAQuorumFailWithinOneDeadline` | 3.9 s |
| `serialRangeReadsWithoutAQuorumFailWithinOneDeadline` | 15.0 s |

All three now take under 2 s. `pipeline_fails_keys_with_quorum.py --deadline` passes, and the 100 HTTP writes of `context_write_pipeline_delays_errors.py pause --deep` take 0.08 s.

**Cost.** A request can be refused for up to 100 ms after a replica has become reachable, if nothing has arrived from it yet.

## What remains

Replicas that answer but give no quorum, such as two with stalled disks, are not silent. Each serial read waits a whole timeout for them.
`UnavailableKeyTest.serialReadsOfStalledDisksFailWithinOneDeadline` is an expected failure. The attempt to charge that wait to later requests was this bug.

Two later trials counted the whole wait since receipt. Over HTTP, that failed three cases of `HttpConnectionTest`, which refuse healthy writes again.
Over RESP, refusing input after half a timeout made the expected failure pass, and failed `readsWithoutAQuorumSpendNoTimeOfAWriteBehindABarrier` and `sequenceChecksWithoutAQuorumNeitherFailNorDelayAPlainWrite`. Both were undone.
Running an HTTP pipeline's requests concurrently would help there, but not behind RESP's barriers. It was not built.

For requests that run one at a time, no fix keeps both promises. After the first read has used the deadline, the disks stay stalled in one history, and serve the second read after a second in the other. Until then the coordinator receives the same in both.
It must fail that read at once in the first. In the second, the read has a quorum within its timeout and must succeed, as `ReadQuorumTest.retryAtFailingReplicaKeepsSlowRepliesOfOtherTwo` requires of such disks.
