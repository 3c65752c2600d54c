package dev.weir.storage.io;

import dev.weir.storage.io.IoExecutor.IoAction;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports failed reads, and tells a bad sector from a failing device. The data in a bad sector is
 * lost. A device that fails all reads may come back, so nothing on it is given up. Thread-safe.
 */
public final class ReadErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ReadErrors.class);
  private static final int ATTEMPT_COUNT = 4;
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Failure(String message, long timeNanos) {}

  private final BooleanSupplier controlRead;
  private final AtomicLong errorCount = new AtomicLong();
  private volatile @Nullable Failure lastFailure;

  /** {@code controlRead} reads other data from the device, and returns whether that succeeded. */
  public ReadErrors(BooleanSupplier controlRead) {
    this.controlRead = controlRead;
  }

  /**
   * Runs {@code read} on an open {@code file}, and repeats it after an error. Blocks.
   *
   * @return false for a bad sector: every attempt failed, and a control read succeeded after each
   * @throws IOException if a control read fails too, or the file has ended or is closed
   */
  public boolean tryRead(Path file, long offset, IoAction read) throws IOException {
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      try {
        read.run();
        return true;
      } catch (EOFException | ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        recordFailure(file, offset, e);
        if (!controlRead.getAsBoolean()) {
          throw new IOException(describeFailure(file, offset, e), e);
        }
      }
    }
    return false;
  }

  private void recordFailure(Path file, long offset, IOException cause) {
    errorCount.incrementAndGet();
    String message = describeFailure(file, offset, cause);
    if (getRecentError() == null) {
      LOG.error(message);
    }
    lastFailure = new Failure(message, System.nanoTime());
  }

  private static String describeFailure(Path file, long offset, IOException cause) {
    return "cannot read %s at offset=%d: %s".formatted(file, offset, cause);
  }

  public long getErrorCount() {
    return errorCount.get();
  }

  /** Returns the latest failure of the last 30 s, or null. */
  public @Nullable String getRecentError() {
    Failure failure = lastFailure;
    return failure != null && System.nanoTime() - failure.timeNanos() < REPORT_NANOS
        ? failure.message()
        : null;
  }
}
