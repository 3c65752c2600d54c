package dev.weir.server.resp;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/**
 * Sizes one connection's read buffers by its last read. While the node's input is at its limit they
 * have the minimum size, so that one more buffer for each connection is little memory.
 */
final class ReadBufferSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 4096;
  private static final int MAX_READ_BYTES = 128 * 1024;
  private static final int MAX_READS_PER_PASS = 8;

  private final BooleanSupplier isLimited;
  private boolean isLastReadFull;

  ReadBufferSizer(BooleanSupplier isLimited) {
    super(MAX_READS_PER_PASS);
    this.isLimited = isLimited;
  }

  boolean isLastReadFull() {
    return isLastReadFull;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int nextBytes = MIN_READ_BYTES;

      @Override
      public int guess() {
        return isLimited.getAsBoolean() ? MIN_READ_BYTES : nextBytes;
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        isLastReadFull = byteCount == attemptedBytesRead();
        if (byteCount > 0) {
          int targetBytes = Math.max(nextBytes / 2, 2 * Integer.highestOneBit(byteCount));
          nextBytes = Math.max(MIN_READ_BYTES, Math.min(MAX_READ_BYTES, targetBytes));
        }
      }
    };
  }
}
