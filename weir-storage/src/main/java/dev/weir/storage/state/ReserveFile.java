package dev.weir.storage.state;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.storage.io.IoExecutor.IoTask;
import dev.weir.storage.log.Addresses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * Disk space that no other process can take: a file without meaning, which is truncated when the
 * store needs room. Blocking and thread-safe.
 */
public final class ReserveFile {
  /** Only a start releases these last bytes. */
  public static final long START_BYTES = 64 << 10;

  private static final int START_ATTEMPT_COUNT = 8;

  /** A sync per MiB keeps the disk's queue short for the log. */
  private static final int WRITE_BYTES = 1 << 20;

  /** A process that keeps taking every free byte gets this fraction of the file per top-up. */
  private static final int TRIAL_DIVISOR = 512;

  private final Path file;
  private final LongSupplier freeBytes;

  public ReserveFile(Path directory, LongSupplier freeBytes) {
    this.file = directory.resolve("reserve");
    this.freeBytes = freeBytes;
  }

  public long getFileBytes() {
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
   * As {@link #releaseSpace}, but an exhausted file system gets only a small trial release, because
   * a process that is still writing takes whatever is released. The next call releases the rest if
   * the trial's space is still free. No call depends on the time or on an earlier call.
   *
   * @param loggedBytes what the log has taken since the last call, which the trial replaces too
   */
  public synchronized void topUpFreeSpace(long minFreeBytes, long loggedBytes) throws IOException {
    long trialBytes = Math.max(2 * Addresses.BLOCK_BYTES, getFileBytes() / TRIAL_DIVISOR);
    boolean isExhausted = freeBytes.getAsLong() < trialBytes / 2;
    releaseSpace(
        isExhausted ? Math.min(minFreeBytes, trialBytes + loggedBytes) : minFreeBytes, START_BYTES);
  }

  /**
   * Runs {@code replaceFile}, which replaces one small file, with the bytes that are kept for a
   * start. Another process may take a release first, so a failure is retried with the next one.
   */
  public synchronized <T> T callWithSpace(IoTask<T> replaceFile) throws IOException {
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

  /** Grows the file to {@code fileBytes}, as far as that leaves {@code minFreeBytes} free. */
  public synchronized void claimSpace(long fileBytes, long minFreeBytes) {
    long byteCount = Math.min(fileBytes - getFileBytes(), freeBytes.getAsLong() - minFreeBytes);
    if (byteCount <= 0) {
      return;
    }
    byte[] content = new byte[(int) Math.min(byteCount, WRITE_BYTES)];
    try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
      for (; byteCount > 0; byteCount -= content.length) {
        fillRandomly(content); // A file system may compress zeros.
        Channels.newOutputStream(channel)
            .write(content, 0, (int) Math.min(byteCount, content.length));
        channel.force(false);
      }
    } catch (IOException e) {
      // The file keeps what was written, and the next call continues.
    }
  }

  /** Several times as fast as {@code nextBytes}. */
  private static void fillRandomly(byte[] content) {
    for (LongBuffer words = ByteBuffer.wrap(content).asLongBuffer(); words.hasRemaining(); ) {
      words.put(ThreadLocalRandom.current().nextLong());
    }
  }
}
