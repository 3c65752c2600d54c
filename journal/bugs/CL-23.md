# CL-23: A node dropped replies after a half-close

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** A client that sent 10,000 reads and closed its sending side got 3,724 to 6,979 replies, and then a clean end of the stream.

**Cause.** When a socket had no epoll events left, Netty 4.2.21 removed it from the epoll set but still took it for added. The next `EPOLL_CTL_MOD`, for a full send buffer, failed and closed the channel. HTTP reaches the same state.

**Fix.** Netty 4.2.22 does not have the defect. The first plan, a wrapper that never submits an empty event set, was therefore not built.

**Tests.** `SocketTransportTest` covers the transport of both ports. It fails with 4.2.21 and passes with 4.2.22. `half_close_truncates_replies.py` passes.

**Cost.** None is known.
