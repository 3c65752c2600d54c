package dev.weir.server.resp;

import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespProtocolException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's requests within the node's {@link RequestBudget}.
 *
 * <p>Thread ownership: the event loop only.
 */
final class RequestReader {
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 4096;

  private final RequestDecoder decoder = new RequestDecoder();
  private final RequestBudget budget;
  private long countedBytes;

  /** When the incomplete request was last within the guaranteed size. */
  private long lastSmallNanos;

  RequestReader(RequestBudget budget) {
    this.budget = budget;
  }

  /** Behaves as {@link RequestDecoder#decode}. */
  @Nullable Request readRequest(ByteBuf input, Session session, long nowNanos) {
    boolean isAuthenticated = session.isAuthenticated();
    if (countedBytes <= RequestBudget.GUARANTEED_BYTES) {
      lastSmallNanos = nowNanos;
    }
    decoder.setMaxRequestBytes(
        isAuthenticated ? RequestDecoder.MAX_REQUEST_BYTES : MAX_UNAUTHENTICATED_REQUEST_BYTES);
    boolean isInline = decoder.isWithinRequest() && decoder.getArgumentCount() == 0;
    boolean mayUseReserve = isInline ? session.isWriter() : !session.isReader();
    decoder.setAvailableBytes(
        isAuthenticated
            ? budget.getAvailableBytes(countedBytes, mayUseReserve)
            : RequestBudget.GUARANTEED_BYTES);
    Request request = decoder.decode(input);
    setCountedBytes(decoder.getBufferedBytes());
    return request;
  }

  /** Returns the refusal of a large request that arrives too slowly while memory is short. */
  Request.@Nullable Refused evictSlowRequest(long timeoutNanos, long nowNanos) {
    if (countedBytes <= RequestBudget.GUARANTEED_BYTES
        || nowNanos - lastSmallNanos <= timeoutNanos
        || !budget.isEvictionDue()
        || !isWithinRequest()) {
      return null;
    }
    Request.Refused refusal = decoder.abandonRequest();
    if (refusal == null) {
      throw new RespProtocolException("a long line is arriving too slowly");
    }
    setCountedBytes(decoder.getBufferedBytes());
    return refusal;
  }

  int getIncompleteArgumentCount() {
    return decoder.getArgumentCount();
  }

  boolean isWithinRequest() {
    return decoder.isWithinRequest();
  }

  /** Also serves to count a complete request that cannot start yet. */
  void setCountedBytes(long byteCount) {
    budget.resizeIncompleteRequest(countedBytes, byteCount);
    countedBytes = byteCount;
  }

  void releaseMemory() {
    decoder.abandonRequest();
    setCountedBytes(0);
  }
}
