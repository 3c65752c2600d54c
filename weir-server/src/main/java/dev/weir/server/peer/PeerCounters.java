package dev.weir.server.peer;

/** Totals over all peer connections. Thread ownership: the event loop only. */
final class PeerCounters {
  long sentFrameCount;
  long droppedFrameCount;
  long receivedFrameCount;
  long sentBytes;
  long receivedBytes;
  long failedHandshakeCount;
  long lostConnectionCount;
}
