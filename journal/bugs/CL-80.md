# CL-80: A node that shuts down sends no routing notice

Status: fixed

**Found by.** The independent clients tester (a model), by reading.

**How it showed.** A client's idle connection got nothing between the start of a node's drain and the close. A write without a writer is sent at most once, so one that goes there is refused.

**Cause.** A client learned of a drain, which lasts up to 2.5 s, only from a refusal. Since writes have their own connections, a refused read no longer cools the node for them.

**Fix.** The node sends the notice of an unsuitable coordinator on all connections when its drain starts. Cooling the node in the other dispatcher would have needed a refused read first.
A write that is already in flight is still refused, and nodes of 0.4.0 send no such notice.

**Tests.** `LifecycleTest.sendsARoutingNoticeWhenItStartsToDrain` failed without the fix. `ClientFaultTest.sendsNoWriteWithoutAWriterToANodeThatReportsItselfUnsuitable` covers the client.

**Cost.** One message per connection.
