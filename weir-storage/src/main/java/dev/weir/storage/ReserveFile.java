package dev.weir.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.storage.io.IoExecutor.IoTask;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Disk space that no other process can take: a file without meaning, which is truncated when the
 * store needs room. Blocking and thread-safe.
 */
final class ReserveFile {
  /** Only a start releases these last bytes. */
  static final long START_BYTES = 64 << 10;

  private static final int START_ATTEMPT_COUNT = 8;

  /** A sync per MiB keeps the disk's queue short for the log. */
  private static final int WRITE_BYTES = 1 << 20;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(30);
  private static final int BACKOFF_FACTOR = 20;

  /**
   * Free space that lasts for more than one measurement shows that the other process has stopped.
   */
  private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private final Path file;
  private final LongSupplier freeBytes;
  private final AtomicLong backoffNanos = new AtomicLong(MIN_BACKOFF_NANOS);
  private long exhaustedNanos = System.nanoTime() - RECOVERY_NANOS;
  private long exhaustedReleaseNanos = System.nanoTime() - MIN_BACKOFF_NANOS;

  ReserveFile(Path directory, LongSupplier freeBytes) {
    this.file = directory.resolve("reserve");
    this.freeBytes = freeBytes;
  }

  long getFileBytes() {
    return file.toFile().length();
  }

  /** Shrinks the file until {@code minFreeBytes} are free, or it has {@code minFileBytes}. */
  synchronized void releaseSpace(long minFreeBytes, long minFileBytes) throws IOException {
    long missingBytes = minFreeBytes - freeBytes.getAsLong();
    if (missingBytes > 0 && getFileBytes() > minFileBytes) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        // A journaling file system reuses freed blocks only after a commit.
        channel.truncate(Math.max(minFileBytes, getFileBytes() - missingBytes)).force(true);
      }
    }
  }

  /**
   * As {@link #releaseSpace}. A process that is still writing takes whatever is released, so while
   * the file system stays exhausted, releases are 10 s, 200 s and then 30 minutes apart.
   */
  synchronized void releaseWithBackoff(long minFreeBytes) throws IOException {
    long nowNanos = System.nanoTime();
    if (freeBytes.getAsLong() < Math.min(START_BYTES, minFreeBytes / 8)) {
      exhaustedNanos = nowNanos;
    }
    if (nowNanos - exhaustedNanos > RECOVERY_NANOS) {
      shortenBackoff();
    } else if (nowNanos - exhaustedReleaseNanos < backoffNanos.get()) {
      return;
    } else {
      exhaustedReleaseNanos = nowNanos;
      backoffNanos.updateAndGet(nanos -> Math.min(MAX_BACKOFF_NANOS, BACKOFF_FACTOR * nanos));
    }
    releaseSpace(minFreeBytes, START_BYTES);
  }

  /**
   * Runs {@code replaceFile}, which replaces one small file, with the bytes that are kept for a
   * start. Another process may take a release first, so a failure is retried with the next one.
   */
  synchronized <T> T callWithSpace(IoTask<T> replaceFile) throws IOException {
    for (int attempt = 1; ; attempt++) {
      releaseSpace(START_BYTES / START_ATTEMPT_COUNT, 0);
      try {
        T result = replaceFile.run();
        claimSpace(START_BYTES, 0);
        return result;
      } catch (IOException e) {
        if (attempt == START_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Does not block. */
  void shortenBackoff() {
    backoffNanos.set(MIN_BACKOFF_NANOS);
  }

  /** Grows the file to {@code fileBytes}, as far as that leaves {@code minFreeBytes} free. */
  synchronized void claimSpace(long fileBytes, long minFreeBytes) {
    long byteCount = Math.min(fileBytes - getFileBytes(), freeBytes.getAsLong() - minFreeBytes);
    if (byteCount <= 0) {
      return;
    }
    byte[] content = new byte[(int) Math.min(byteCount, WRITE_BYTES)];
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      for (; byteCount > 0; byteCount -= content.length) {
        ThreadLocalRandom.current().nextBytes(content); // A file system may compress zeros.
        Channels.newOutputStream(channel)
            .write(content, 0, (int) Math.min(byteCount, content.length));
        channel.force(false);
      }
    } catch (IOException e) {
      // The file keeps what was written, and the next call continues.
    }
  }
}
