package dev.weir.server.peer;

/** Totals over all peer connections. Thread ownership: the event loop only. */
final class PeerCounters {
  long sentFrameCount;
  long droppedFrameCount;
  long receivedFrameCount;
  long corruptLengthCount;
  long sentBytes;

  /** Bytes in output buffers, which the kernel has not accepted yet. */
  long pendingBytes;

  long receivedBytes;
  long failedHandshakeCount;
  long refusedHandshakeCount;
  long lostConnectionCount;
}
