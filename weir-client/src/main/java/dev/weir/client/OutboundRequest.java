package dev.weir.client;

import io.netty.buffer.ByteBuf;

/** What a connection sends as one command, and matches with one reply. */
sealed interface OutboundRequest permits ClientOperation, DirectAttempt.Copy, ClockPoller {
  /** The fixed cost of a request, as the number of value bytes that cost about as much memory. */
  int OVERHEAD_BYTES = 256;

  void encode(ByteBuf output);

  /** Returns what the request counts for in a {@link SendWindow}. It exceeds the encoded size. */
  int getWeightBytes();
}
