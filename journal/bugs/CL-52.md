# CL-52: One paused node fails writes of 1 MiB that have a writer

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** Over a link of 200 Mbit/s, 1 to 7 of about 300 writes through the proxy got no failover during a pause of 2 s, and others got `OVERLOADED` from the healthy nodes' queues (3 of 3 runs).

**Cause.** The failover of 1 MiB starts after half of the timeout, and a send queue dropped every operation of that age. A failover that found a closed window was dropped at the next tick, and the drop counted as an overflow of the healthy node.

**Fix.** Only an operation that was never sent expires in a queue. A resend can no longer be refused, so dropping it gains nothing; it stays until its deadline.

**Tests.** `SendWindowTest.keepsAFailoverThatWaitedHalfOfItsTimeoutForAnotherNode` failed without the fix. `paused_node_fails_large_writes.py` passes.

**Cost.** In an overload, a node can get a resend with less than half of its timeout left, and the operations behind it expire only once it has left the queue. Not measured.
