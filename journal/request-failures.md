# A bug in one request, and what close() means

## An exception stopped the node

Every exception on the event loop stopped the process. That is right when the store or the metadata may be half updated. For a
read it turned one bug into an outage: the store omitted values by the stored size, the replica compared the collected size, the
codec met a value that was not loaded, and two of three nodes exited on one `KV.GET`.

| Option | Verdict |
|---|---|
| Catch everything at the top of the loop | Rejected. A half-applied write would be served, and the request would never be answered. |
| Fix the comparison alone | Rejected. The next bug in a read would again stop every replica that the read reaches. |
| Catch at each step that changes no state, and answer the request | Chosen. |

The steps call `EventLoop.reportRequestFailure`: decoding of RESP, HTTP, contexts and peer frames; a replica's read; a
coordinator's read; the store's client and range read threads; read-only peer calls; and the encoding of a reply, whose partial
bytes are removed. The default implementation still stops the node, so the simulator overlooks nothing.

The part of a store read that runs on the loop still stops the node, because it fills the state cache and drops corrupt keys.

## close() with TLS

Netty's `SslHandler` closes the socket only after `close_notify` is flushed, or after 3 s, and delivers input meanwhile. The code
assumed that `close()` ends the input. A client connection discarded its buffer and then parsed from the middle of a value. A peer
connection looped on a damaged length. The peer table kept a dead connection for 3 s.

Setting the flush timeout to 0 looked like the fix, but 0 disables that timeout. A flag in each handler fixes only today's
handlers. `ImmediateCloseHandler` restores the assumption for all three ports instead. A client whose send buffer is full gets no
`close_notify`, which it would not have read. The two handlers also have their own flag, because discarding input must end the
parsing whatever the transport does.
