package dev.weir.server.load;

import dev.weir.protocol.WritePriority;

/** One data request, from its dispatch until its result. Thread ownership: the event loop only. */
public final class RequestTrace {
  final ClientId client;
  final RequestKind kind;
  final String command;
  final long receivedNanos;
  final long dispatchedNanos;
  byte[] key = {};
  int keyCount = 1;
  int countedKeyCount = 1;
  boolean isLocal;

  /** It is never slow, and is no part of the write p99. */
  boolean waitsOnPurpose;

  private final RequestLog log;

  RequestTrace(
      RequestLog log,
      ClientId client,
      RequestKind kind,
      String command,
      long receivedNanos,
      long dispatchedNanos) {
    this.log = log;
    this.client = client;
    this.kind = kind;
    waitsOnPurpose = kind == RequestKind.FEED_PAGE;
    this.command = command;
    this.receivedNanos = receivedNanos;
    this.dispatchedNanos = dispatchedNanos;
  }

  public RequestTrace setKeys(byte[] firstKey, int count) {
    key = firstKey;
    keyCount = count;
    countedKeyCount = count;
    return this;
  }

  /**
   * It uses only this node's copies. Another replica counts all but {@code primaryKeyCount} keys.
   */
  public void setLocal(int primaryKeyCount) {
    isLocal = true;
    countedKeyCount = primaryKeyCount;
  }

  public void setPriority(WritePriority priority) {
    waitsOnPurpose = priority == WritePriority.LOW;
  }

  /** For a request that waited for no other one. */
  public void finishRequest(long resultBytes) {
    finishRequest(dispatchedNanos, resultBytes);
  }

  /** {@code startedNanos} is when it stopped waiting for its connection's earlier commands. */
  public void finishRequest(long startedNanos, long resultBytes) {
    log.recordRequest(this, startedNanos, resultBytes);
  }
}
