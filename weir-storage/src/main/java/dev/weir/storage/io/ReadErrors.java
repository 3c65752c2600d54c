package dev.weir.storage.io;

import dev.weir.storage.io.IoExecutor.IoAction;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports failed reads, and tells a bad sector from a failing device. Both may come back, but
 * nothing is ever given up on a device that fails other reads too.
 *
 * <p>Invariant: a sector is bad only if failures depend on the address alone. Thread-safe.
 */
public final class ReadErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ReadErrors.class);

  /** At any rate of random failures, an attempt points to a bad sector in at most 1 of 4 cases. */
  private static final int ATTEMPT_COUNT = 16;

  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Failure(String message, long timeNanos) {}

  private final Supplier<List<BooleanSupplier>> controlReads;
  private final boolean isBuffered;
  private final AtomicLong errorCount = new AtomicLong();
  private volatile @Nullable Failure lastFailure;

  /** Each of {@code controlReads} reads one block from the device, and returns whether it could. */
  public ReadErrors(Supplier<List<BooleanSupplier>> controlReads) {
    this(controlReads, /* isBuffered= */ false);
  }

  public ReadErrors(Supplier<List<BooleanSupplier>> controlReads, boolean isBuffered) {
    this.controlReads = controlReads;
    this.isBuffered = isBuffered;
  }

  /** Returns whether a control read can succeed without reaching the device. */
  public boolean isBuffered() {
    return isBuffered;
  }

  /**
   * Runs {@code read} on an open {@code file}, and returns whether it succeeded. Blocks.
   *
   * @throws IOException if the file has ended or is closed
   */
  public boolean tryReadOnce(Path file, long offset, IoAction read) throws IOException {
    return findFailure(file, offset, read) == null;
  }

  private @Nullable IOException findFailure(Path file, long offset, IoAction read)
      throws IOException {
    try {
      read.run();
      return null;
    } catch (EOFException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      recordFailure(file, offset, e);
      return e;
    }
  }

  /**
   * Runs {@code read} on an open {@code file}, and repeats it after an error. Blocks.
   *
   * @return false for a bad sector: every attempt failed, and one other block never did
   * @throws IOException if a control read fails too, or the file has ended or is closed
   */
  public boolean tryRead(Path file, long offset, IoAction read) throws IOException {
    BooleanSupplier controlRead = null;
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      IOException failure = findFailure(file, offset, read);
      if (failure == null) {
        return true;
      }
      if (controlRead == null) { // Some of the blocks may be bad too.
        controlRead =
            controlReads.get().stream()
                .filter(BooleanSupplier::getAsBoolean)
                .findFirst()
                .orElse(() -> false);
      }
      // The number of control reads varies, so no periodic failure hits only the attempts.
      if (!controlRead.getAsBoolean() || (attempt % 2 == 1 && !controlRead.getAsBoolean())) {
        throw new IOException(describeFailure(file, offset, failure), failure);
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
