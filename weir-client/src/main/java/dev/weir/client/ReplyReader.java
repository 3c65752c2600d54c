package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's replies within the {@link ResultBudget}. A reply that does not fit, and
 * a large one that no operation needs, becomes {@link ReplyDecoder#DISCARDED}. The results of
 * writes are always kept. Event loop only.
 */
final class ReplyReader {
  private final ReplyDecoder decoder = new ReplyDecoder(this::tryReserve);
  private final InFlightTable inFlight;
  private final ResultBudget budget;

  /** Of the reply that is incomplete, or that {@link #readReply} has returned last. */
  private long reservedBytes;

  ReplyReader(InFlightTable inFlight, ResultBudget budget) {
    this.inFlight = inFlight;
    this.budget = budget;
  }

  /** As {@link ReplyDecoder#decode}. Call {@link #releaseReply} after handling the reply. */
  @Nullable Reply readReply(ByteBuf input) {
    return decoder.decode(input);
  }

  private boolean tryReserve(Reply firstElement, long replyBytes) {
    long addedBytes = replyBytes - ResultBudget.UNCOUNTED_BYTES - reservedBytes;
    if (addedBytes <= 0 || findRequest(firstElement) instanceof PendingFrame) {
      return true;
    }
    if ((replyBytes <= ResultBudget.MAX_SMALL_BYTES || isNeeded(firstElement))
        && budget.tryReserve(reservedBytes, addedBytes)) {
      reservedBytes += addedBytes;
      return true;
    }
    releaseReply();
    return false;
  }

  private @Nullable OutboundRequest findRequest(Reply firstElement) {
    return firstElement instanceof Reply.Int index ? inFlight.get(index.value()) : null;
  }

  private boolean isNeeded(Reply firstElement) {
    OutboundRequest request = findRequest(firstElement);
    return request instanceof DirectAttempt.Copy copy
        ? copy.needsResult()
        : request instanceof ClientOperation<?> operation && !operation.done;
  }

  /** Returns the bytes of the current reply, which the caller must release from the budget. */
  long takeReservedBytes() {
    long takenBytes = reservedBytes;
    reservedBytes = 0;
    return takenBytes;
  }

  void releaseReply() {
    budget.release(takeReservedBytes());
  }

  /** Frees an incomplete reply, since other requests can still refer to a closed connection. */
  void close() {
    decoder.discardReply();
    releaseReply();
  }
}
