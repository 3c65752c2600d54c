package dev.weir.cli.export;

import dev.weir.cli.api.CommandException;
import dev.weir.client.RetryingWriter;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.WritePriority;
import dev.weir.server.data.LineBuffer;
import dev.weir.server.data.RequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lines of an export to a cluster. Every write has a writer, so lines can be repeated.
 *
 * <p>Invariant: each line before the offset of a {@link Progress} is stored or was reported.
 */
public final class Import {
  /** Fits 80 values of 1 MiB in base64, which is the largest key that an export reads. */
  private static final int MAX_LINE_BYTES = 128 << 20;

  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_PENDING_LINE_COUNT = 2_048;
  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final int MAX_PRINTED_ERROR_COUNT = 100;
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long POLL_INTERVAL_MS = 100;

  /** The finished start of the input. The last three counts are of values, and then of lines. */
  public record Progress(
      long offset,
      long lineCount,
      long storedCount,
      long supersededCount,
      long expiredCount,
      long failedLineCount) {
    public static final Progress START = new Progress(0, 0, 0, 0, 0, 0);
  }

  /** Saves a {@link Progress} from which a later import can resume. */
  public interface Checkpoint {
    void saveProgress(Progress progress) throws IOException;
  }

  /** {@code error} is set for a malformed line. */
  private record PendingLine(
      long number,
      long endOffset,
      List<CompletableFuture<RetryingWriter.Result>> writes,
      int expiredCount,
      @Nullable String error) {}

  private final RetryingWriter writer;
  private final Checkpoint checkpoint;
  private final @Nullable Duration ttl;
  private final Duration timeout;
  private final PrintWriter progressOutput;
  private final ArrayDeque<PendingLine> pendingLines = new ArrayDeque<>();
  private Progress progress = Progress.START;
  private long nextCheckpointNanos = System.nanoTime() + CHECKPOINT_INTERVAL_NANOS;
  private int printedErrorCount;

  /**
   * @param ttl counts from each value's timestamp; null leaves values without an expiry time
   * @param timeout how long one line may take
   */
  public Import(
      RetryingWriter writer,
      Checkpoint checkpoint,
      @Nullable Duration ttl,
      Duration timeout,
      PrintWriter progressOutput) {
    this.writer = writer;
    this.checkpoint = checkpoint;
    this.ttl = ttl;
    this.timeout = timeout;
    this.progressOutput = progressOutput;
  }

  /** {@code input} continues at the offset of {@code start}. */
  public Progress importLines(InputStream input, Progress start)
      throws IOException, InterruptedException {
    progress = start;
    if (start.offset > 0) {
      printProgress("resuming after");
    }
    var lines = new LineBuffer(MAX_LINE_BYTES, start.offset, start.lineCount);
    var bytes = new byte[READ_BYTES];
    for (int count = 0; count >= 0; ) {
      count = input.read(bytes);
      if (count < 0) {
        lines.endInput();
      } else {
        lines.appendBytes(ByteBuffer.wrap(bytes, 0, count));
      }
      for (LineBuffer.Line line; (line = lines.readLine()) != null; ) {
        while (pendingLines.size() >= MAX_PENDING_LINE_COUNT
            || (!pendingLines.isEmpty()
                && line.endOffset() - progress.offset > MAX_PENDING_BYTES)) {
          finishOldestLine();
        }
        pendingLines.add(startLine(line));
      }
    }
    while (!pendingLines.isEmpty()) {
      finishOldestLine();
    }
    return progress;
  }

  private PendingLine startLine(LineBuffer.Line line) {
    ImportLine entry;
    try {
      entry = ImportLine.parseLine(line);
    } catch (RequestException e) {
      return new PendingLine(line.number(), line.endOffset(), List.of(), 0, e.getMessage());
    }
    var writes = new ArrayList<CompletableFuture<RetryingWriter.Result>>(entry.values().size());
    long nowMs = System.currentTimeMillis();
    for (ImportLine.Value value : entry.values()) {
      var options =
          WriteOptions.ofWriter(value.writer(), value.sequence()).withPriority(WritePriority.LOW);
      long expiresAtMs =
          ttl == null
              ? value.expiresAtMs()
              : Math.min(
                  value.expiresAtMs(), Math.min(nowMs, value.timestampMs()) + ttl.toMillis());
      if (expiresAtMs == Long.MAX_VALUE) {
        writes.add(writer.write(entry.key(), value.bytes(), options));
      } else if (expiresAtMs > nowMs) {
        Duration remaining = Duration.ofMillis(expiresAtMs - nowMs);
        writes.add(writer.write(entry.key(), value.bytes(), options.withTtl(remaining)));
      }
    }
    return new PendingLine(
        line.number(), line.endOffset(), writes, entry.values().size() - writes.size(), null);
  }

  private void finishOldestLine() throws IOException, InterruptedException {
    PendingLine line = pendingLines.remove();
    String error = line.error;
    int storedCount = 0;
    int supersededCount = 0;
    for (CompletableFuture<RetryingWriter.Result> write : line.writes) {
      try {
        boolean isStored = waitForWrite(write, line.number) == RetryingWriter.Result.STORED;
        storedCount += isStored ? 1 : 0;
        supersededCount += isStored ? 0 : 1;
      } catch (ExecutionException e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        error = String.valueOf(cause.getMessage());
        if (!RetryingWriter.isInvalidWrite(cause)) {
          throw stopImport(line.number, error);
        }
      }
    }
    if (error != null && printedErrorCount++ < MAX_PRINTED_ERROR_COUNT) {
      progressOutput.println("weir: line " + line.number + ": " + error);
    }
    progress =
        new Progress(
            line.endOffset,
            line.number,
            progress.storedCount + storedCount,
            progress.supersededCount + supersededCount,
            progress.expiredCount + line.expiredCount,
            progress.failedLineCount + (error == null ? 0 : 1));
    saveProgressIfDue();
  }

  /** Counts polls, so that the time in which this process is suspended does not count. */
  private RetryingWriter.Result waitForWrite(
      CompletableFuture<RetryingWriter.Result> write, long lineNumber)
      throws IOException, InterruptedException, ExecutionException {
    for (long waitedMs = 0; waitedMs < timeout.toMillis(); waitedMs += POLL_INTERVAL_MS) {
      try {
        return write.get(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        saveProgressIfDue();
      }
    }
    Throwable cause = writer.getLastTemporaryFailure();
    throw stopImport(
        lineNumber,
        "not stored within "
            + timeout.toSeconds()
            + " s"
            + (cause == null ? "" : ": " + cause.getMessage()));
  }

  private CommandException stopImport(long lineNumber, String reason) throws IOException {
    checkpoint.saveProgress(progress);
    return new CommandException(
        "line " + lineNumber + ": " + reason + "; repeat the command to continue");
  }

  private void saveProgressIfDue() throws IOException {
    if (System.nanoTime() - nextCheckpointNanos >= 0) {
      checkpoint.saveProgress(progress);
      printProgress("imported");
      nextCheckpointNanos = System.nanoTime() + CHECKPOINT_INTERVAL_NANOS;
    }
  }

  private void printProgress(String verb) {
    progressOutput.printf(
        Locale.ROOT,
        "weir: %s %,d lines, %,d MiB%n",
        verb,
        progress.lineCount,
        progress.offset >> 20);
    progressOutput.flush();
  }
}
