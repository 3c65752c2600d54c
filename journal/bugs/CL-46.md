# CL-46: One paused node makes the proxy run out of heap

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** One of 3 nodes got SIGSTOP while 200 connections each read 4 values of 1 MiB. The proxy exited with `OutOfMemoryError` (3 of 3 runs).

**Cause.** A silent node's `InFlightTable` keeps each request until the connection closes after 3 s. A request referred to its operation, and through the future and the `DirectQuorum` to the result. The admission had been released, so no budget counted it. A hedged write kept its value in the same way, and a batch its keys' futures.

**Fix.** Invariant: a finished operation refers to no payload. `Operation.finish` hands out the future, replaces the command with one without arguments, and clears the direct attempt's replies. Keeping the admission until the last reference ends was rejected: one silent node would then get healthy requests refused.

**Tests.** The four `ClientMemoryTest.unanswered*` tests check with a weak reference, and failed without the fix. `paused_node_crashes_proxy.py` passes.

**Cost.** One small allocation per finished query other than a read of one key. Not measured.
