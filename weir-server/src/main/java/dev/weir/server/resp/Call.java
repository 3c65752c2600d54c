package dev.weir.server.resp;

import dev.weir.server.load.RequestTrace;
import org.jspecify.annotations.Nullable;

/** One command, from its receipt until its reply is in the connection's output buffer. */
final class Call {
  /** The position on the connection, counted from {@code KV.UNORDERED}; -1 before it. */
  final long unorderedIndex;

  final DeadlinePolicy.Receipt receipt;
  int requestBytes;

  /**
   * It is a write that any two holders can store, so its failure often predicts that of other
   * writes.
   */
  boolean usesSloppyQuorum;

  /** It is no write, so an error may replace a large reply. */
  boolean isReplyRefusable;

  /** The size of the read results that {@link #reply} refers to. */
  long reservedBytes;

  /** When the latest operation of this command started. */
  long startedNanos;

  /** Whether this command has blocked an ordered connection for long enough to end backpressure. */
  boolean isStalled;

  /** The number of consecutive commands that still have to be answered with {@link #reply}. */
  int replyCount = 1;

  @Nullable ReplyWriter reply;

  /** Set from the dispatch of a data command until its reply. */
  @Nullable RequestTrace trace;

  Call(long unorderedIndex, DeadlinePolicy.Receipt receipt, int requestBytes) {
    this.unorderedIndex = unorderedIndex;
    this.receipt = receipt;
    this.requestBytes = requestBytes;
    startedNanos = receipt.deadlineStartNanos();
  }
}
