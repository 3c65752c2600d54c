package dev.weir.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.protocol.Limits;
import dev.weir.server.data.LineBuffer;
import dev.weir.server.http.BatchWriteRoute.LineWrite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One {@code POST /v1/kv}. It writes the body's lines in groups while they arrive, and sends each
 * group's results in order. A body has any length.
 *
 * <p>Invariants: every started line gets its result. An error of the whole request follows those
 * results, and no later line is written. Input waits while its bytes cannot be reserved.
 *
 * <p>Thread ownership: the HTTP thread.
 */
final class BatchWriteStream {
  /** Fits the largest value in base64. */
  private static final int MAX_LINE_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private static final int MAX_GROUP_LINE_COUNT = 128;
  private static final int MAX_GROUP_BYTES = 256 << 10;
  private static final int MAX_RUNNING_GROUP_COUNT = 4;

  /** Reserved for each line's objects and its result. */
  private static final int LINE_OVERHEAD_BYTES = 512;

  /** Many clients read no reply before they have sent the body. This fits 250,000 results. */
  private static final int MAX_UNSENT_BYTES = 8 << 20;

  /** One task reads at most this much, so that other connections get their turn. */
  private static final int MAX_TASK_INPUT_BYTES = 256 << 10;

  /** What the stream needs from its connection. */
  interface Connection {
    void setReading(boolean isReading);

    /** Throws {@link HttpError} if the request may no longer write. */
    CompletableFuture<Void> writeLines(List<LineWrite> lines);

    /** {@code onSent} also runs after a failure. */
    void sendResults(byte[] results, Runnable onSent);

    /** Called once, after the whole body. {@code error} is set only if no result was sent. */
    void finishReply(@Nullable HttpError error);
  }

  private record Group(List<LineWrite> lines, long byteCount, CompletableFuture<Void> completion) {}

  private final Connection connection;
  private final Executor executor;
  private final BodyBudget.Reservation reservation;
  private final @Nullable GzipDecoder gzip;
  private final LineBuffer lines = new LineBuffer(MAX_LINE_BYTES, 0, 0);
  private final ArrayDeque<Group> runningGroups = new ArrayDeque<>();

  /** The received bytes that {@link #lines} has not taken. */
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();

  private List<LineWrite> openGroup = new ArrayList<>();
  private long openGroupBytes;
  private long inputBytes;

  /** Of the open and the running groups. */
  private long groupBytes;

  private long unsentBytes;
  private long failedLineNumber;
  private @Nullable HttpError failure;
  private boolean isBodyReceived;
  private boolean isInputEnded;
  private boolean areLinesEnded;
  private boolean hasSentResult;
  private boolean hasReportedFailure;
  private boolean hasProgressed;
  private boolean isTaskQueued;
  private boolean isFinished;

  BatchWriteStream(Connection connection, Executor executor, BodyBudget budget, boolean isGzip) {
    this.connection = connection;
    this.executor = executor;
    reservation = budget.new Reservation();
    gzip = isGzip ? new GzipDecoder() : null;
  }

  void addContent(ByteBuf content, boolean isLast) {
    if (failure == null && content.isReadable()) {
      input.add(Unpooled.copiedBuffer(content));
      inputBytes += content.readableBytes();
    }
    isBodyReceived = isLast;
    readLines();
    if (isLast || !input.isEmpty()) {
      connection.setReading(false);
    }
    queueTask();
  }

  /** Returns whether memory is short, and no result has left since the previous call. */
  boolean pollEviction() {
    boolean isStalled = !hasProgressed;
    hasProgressed = false;
    return isStalled && reservation.isEvictionDue();
  }

  /** Call when no more of the body can arrive. Running writes keep their bytes until they end. */
  void abandon(HttpError cause) {
    failStream(cause);
    isBodyReceived = true;
    queueTask();
  }

  private void queueTask() {
    if (!isTaskQueued && !isFinished) {
      isTaskQueued = true;
      executor.execute(this::advanceStream);
    }
  }

  private void advanceStream() {
    isTaskQueued = false;
    if (isFinished) {
      return;
    }
    while (!runningGroups.isEmpty() && runningGroups.element().completion.isDone()) {
      finishGroup(runningGroups.remove());
    }
    readLines();
    boolean isIdle = runningGroups.isEmpty() && openGroup.isEmpty();
    if (isIdle && failure != null && hasSentResult && !hasReportedFailure) {
      hasReportedFailure = true;
      sendResults(List.of(), failure);
    }
    updateReservation();
    if (isIdle && isBodyReceived && (areLinesEnded || failure != null)) {
      finishStream();
    } else if (input.isEmpty() && !isBodyReceived) {
      connection.setReading(true);
    }
  }

  private void readLines() {
    try {
      readAvailableLines();
    } catch (HttpError e) {
      failStream(e);
    }
  }

  private void readAvailableLines() {
    long endBytes = inputBytes - MAX_TASK_INPUT_BYTES;
    while (failure == null && canStartGroup()) {
      LineBuffer.Line line = lines.readLine();
      if (line != null) {
        addLine(line);
      } else if (input.isEmpty() && isBodyReceived && !isInputEnded) {
        startGroup();
        if (gzip != null) {
          gzip.checkEnd();
        }
        lines.endInput();
        isInputEnded = true;
      } else if (input.isEmpty() || !tryAppendInput()) {
        areLinesEnded = isInputEnded;
        // More lines will usually arrive before a running group has ended.
        if (runningGroups.isEmpty() || isBodyReceived) {
          startGroup();
        }
        return;
      } else if (inputBytes < endBytes) {
        queueTask();
        return;
      }
    }
  }

  private boolean canStartGroup() {
    return runningGroups.size() < MAX_RUNNING_GROUP_COUNT && unsentBytes < MAX_UNSENT_BYTES;
  }

  private void addLine(LineBuffer.Line line) {
    long lineBytes = LINE_OVERHEAD_BYTES + (line.refusal() == null ? line.length() : 0L);
    openGroup.add(new LineWrite(line));
    openGroupBytes += lineBytes;
    groupBytes += lineBytes;
    if (openGroup.size() == MAX_GROUP_LINE_COUNT || openGroupBytes >= MAX_GROUP_BYTES) {
      startGroup();
    }
  }

  /** Returns false if the stream must first free some of its own memory. */
  private boolean tryAppendInput() {
    ByteBuf content = input.element();
    updateReservation();
    try {
      reservation.addBytes(
          gzip == null ? content.readableBytes() : GzipDecoder.MAX_STEP_OUTPUT_BYTES);
    } catch (HttpError e) {
      if (groupBytes == 0 && unsentBytes == 0) {
        throw e;
      }
      return false;
    }
    inputBytes -= content.readableBytes();
    if (gzip == null) {
      lines.appendBytes(content.readSlice(content.readableBytes()).nioBuffer());
    } else {
      gzip.decodeStep(content, lines::appendBytes);
    }
    inputBytes += content.readableBytes();
    if (!content.isReadable()) {
      input.remove().release();
    }
    return true;
  }

  private void startGroup() {
    if (openGroup.isEmpty()) {
      return;
    }
    var group = new Group(openGroup, openGroupBytes, connection.writeLines(openGroup));
    runningGroups.add(group);
    openGroup = new ArrayList<>();
    openGroupBytes = 0;
    group.completion.whenCompleteAsync((unused, error) -> queueTask(), executor);
  }

  private void finishGroup(Group group) {
    groupBytes -= group.byteCount;
    sendResults(group.lines, null);
  }

  private void sendResults(List<LineWrite> finished, @Nullable HttpError error) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = HttpReply.JSON.createGenerator(output).setRootValueSeparator(null)) {
      for (LineWrite line : finished) {
        json.writeStartObject();
        line.writeResult(json);
        json.writeEndObject();
        json.writeRaw('\n');
      }
      if (error != null) {
        json.writeStartObject();
        json.writeNumberField("line", failedLineNumber);
        json.writeStringField("error", error.getCode());
        json.writeStringField("message", error.getMessage());
        json.writeBooleanField("aborted", true);
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int byteCount = output.size();
    hasSentResult = true;
    unsentBytes += byteCount;
    connection.sendResults(
        output.toByteArray(),
        () -> {
          unsentBytes -= byteCount;
          hasProgressed = true;
          updateReservation();
          queueTask();
        });
  }

  private void failStream(HttpError error) {
    if (failure != null) {
      return;
    }
    failure = error;
    failedLineNumber =
        openGroup.isEmpty() ? lines.getNextLineNumber() : openGroup.get(0).getLineNumber();
    groupBytes -= openGroupBytes;
    openGroup = List.of();
    input.forEach(ByteBuf::release);
    input.clear();
    inputBytes = 0;
  }

  /** The budget counts each byte twice, which covers the spare capacity of {@link #lines}. */
  private void updateReservation() {
    reservation.shrinkTo(
        unsentBytes + groupBytes + (isFinished ? 0 : lines.getCapacityBytes() / 2));
  }

  private void finishStream() {
    isFinished = true;
    updateReservation();
    if (gzip != null) {
      gzip.close();
    }
    connection.finishReply(hasSentResult ? null : failure);
  }
}
