# CL-47: Reads of large siblings make the proxy run out of heap

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** 40 connections read 4 keys with 48 siblings of 1 MiB, with no fault. The proxy exited with `OutOfMemoryError` (3 of 4 runs).

**Cause.** The first budget came after three holders that none counted: the decoder of each connection, the results that wait for a second vote, and the queue from the client's thread to the port's loop. Replies to finished operations were decoded too.

**Fix.** Invariant: a result is counted from before its allocation until it is encoded.

| Holder | Budget | Past it |
|---|---|---|
| The decoder | `ResultBudget`, an eighth of the heap | `ReplyDecoder` skips the rest of the reply, and the read gets `OVERLOADED` |
| A direct read that waits for a vote | Half of the same | The read goes to a coordinator, whose reply need not wait |
| The queue to the port's loop, also for pages | `ValueBudget`, as for the port's own results | `OVERLOADED` |

Results of up to 32 KiB have a reserve. One result at a time may exceed the limit, so that a small heap makes no key unreadable.

**Tests.** `ClientMemoryTest.refusesOnlyTheResultsThatDoNotFit` and `PendingRequestsTest` failed without the fix. `ReplyCodecTest.discardsOnlyTheReplyThatItsFilterRejects` covers the decoder. `large_reads_crash_proxy.py` passes.

**Cost.** A Java application can get `OVERLOADED` for a read while an eighth of its heap is arriving. A reply above 2 KiB takes one atomic addition per further string. Not measured.
