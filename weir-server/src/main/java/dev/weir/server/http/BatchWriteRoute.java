package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.DataService;
import dev.weir.server.data.JsonLineParser;
import dev.weir.server.data.LineBuffer;
import dev.weir.server.data.RequestException;
import dev.weir.server.data.WriteArguments;
import dev.weir.server.load.RequestKind;
import dev.weir.server.load.RequestTrace;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/kv}: what one line means. {@link BatchWriteStream} moves the lines. */
record BatchWriteRoute(
    DataService service, RouteTracer tracer, BatchWriteQueue normalQueue, BatchWriteQueue lowQueue)
    implements Router.Handler {
  private static final List<String> FIELD_NAMES =
      List.of("key", "value", "delete", "writer", "seq", "context", "ttl", "epoch", "latest");
  private static final byte[] TRUE = "true".getBytes(US_ASCII);

  BatchWriteRoute(DataService service, RouteTracer tracer) {
    this(service, tracer, new BatchWriteQueue(service), new BatchWriteQueue(service));
  }

  /** One line, and then its result. */
  static final class LineWrite implements ResultCallback<WriteOutcome> {
    private final long lineNumber;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private @Nullable WriteRequest request;
    private @Nullable WriteOutcome outcome;
    private String errorCode = ErrorCode.UNAVAILABLE.name();
    private String errorMessage = INTERNAL_ERROR_MESSAGE;

    LineWrite(LineBuffer.Line line) {
      lineNumber = line.number();
      try {
        request = JsonLineParser.parseLine(line, BatchWriteRoute::readRequest);
      } catch (RequestException e) {
        onFailure(e.getCode(), e.getMessage());
      }
    }

    @Override
    public void onSuccess(WriteOutcome result) {
      outcome = result;
      completion.complete(true);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      errorCode = code.name();
      errorMessage = message;
      completion.complete(false);
    }

    long getLineNumber() {
      return lineNumber;
    }

    void writeResult(JsonGenerator json) throws IOException {
      json.writeNumberField("line", lineNumber);
      if (outcome != null) {
        json.writeStringField("outcome", outcome.name());
      } else {
        json.writeStringField("error", errorCode);
        json.writeStringField("message", errorMessage);
      }
    }
  }

  /** Throws unless the parameters of {@code call} are valid. */
  static WritePriority parsePriority(HttpCall call) {
    call.checkParameterNames(Set.of("priority"));
    return WriteArguments.parsePriority(call.parameters().get("priority"));
  }

  /** Runs on the node's event loop. The future completes when every line has its result. */
  CompletableFuture<Void> writeLines(HttpCall call, List<LineWrite> lines) {
    RequestTrace trace = tracer.startTrace(call, RequestKind.WRITE, "POST /v1/kv");
    WriteRequest first = lines.isEmpty() ? null : lines.get(0).request;
    trace.setKeys(first == null ? new byte[0] : first.key().getBytes(), lines.size());
    WritePriority priority = parsePriority(call);
    trace.setPriority(priority);
    BatchWriteQueue queue = priority == WritePriority.LOW ? lowQueue : normalQueue;
    for (LineWrite line : lines) {
      if (line.request != null) {
        WriteRequest request = line.request.withPriority(priority);
        queue.addLine(
            call.deadlineStartNanos(),
            deadlineStartNanos -> startLine(call, request, deadlineStartNanos, line),
            line.completion);
      }
    }
    return CompletableFuture.allOf(
            lines.stream().map(line -> line.completion).toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> trace.finishRequest(0));
  }

  /** A node closes its connections after a long pause, so that no old write runs. */
  private void startLine(
      HttpCall call, WriteRequest request, long deadlineStartNanos, LineWrite line) {
    try {
      if (!call.isConnected().getAsBoolean()) {
        throw new RequestException(ResultCallback.ABANDONED_MESSAGE);
      }
      call.caller().checkWrite(request);
      service.admitRequest(call.receivedNanos());
      service.write(request, call.receivedNanos(), deadlineStartNanos, line);
    } catch (RequestException e) {
      line.onFailure(e.getCode(), e.getMessage());
    }
  }

  private static WriteRequest readRequest(JsonLineParser parser) throws IOException {
    var fields = new byte[FIELD_NAMES.size()][];
    for (String name; (name = parser.readFieldName()) != null; ) {
      int index = FIELD_NAMES.indexOf(name);
      if (index < 0 || fields[index] != null) {
        throw parser.createFieldError(index < 0 ? "is not one of " + FIELD_NAMES : "is repeated");
      }
      fields[index] = name.equals("value") ? parser.readValue() : parser.readBytes();
    }
    if (fields[0] == null || (fields[1] == null) != Arrays.equals(fields[2], TRUE)) {
      throw new RequestException("a line needs a key, and either a value or \"delete\": true");
    }
    Key key = Arguments.parseKey(Objects.requireNonNull(fields[0]));
    return new WriteArguments(
            fields[3], fields[4], fields[5], fields[6], fields[7], fields[8], null)
        .toRequest(key, fields[1]);
  }
}
