package dev.weir.client;

import io.netty.buffer.ByteBuf;

/** What a connection sends as one command, and matches with one reply. */
sealed interface OutboundRequest permits OutboundRequest.Encodable, PendingFrame {
  /** A request that is complete when it is sent. */
  sealed interface Encodable extends OutboundRequest
      permits ClientOperation, DirectAttempt.Copy, ClockPoller, DictionaryOffer {
    void encode(ByteBuf output);
  }

  /** The fixed cost of a request, as the number of value bytes that cost about as much memory. */
  int OVERHEAD_BYTES = 256;

  /** Returns what the request counts for in a {@link SendWindow}. It exceeds the encoded size. */
  int getWeightBytes();
}
