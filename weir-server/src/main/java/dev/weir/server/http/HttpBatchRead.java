package dev.weir.server.http;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.ValueBudget.Reservation;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RetryAdvice;
import dev.weir.server.data.DataService;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RequestException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One {@code GET /v1/kv?key=A&key=B}. Thread ownership: the event loop only. */
final class HttpBatchRead {
  /** A congested coordinator admits this many reads at once. */
  private static final int MAX_KEY_COUNT = 256;

  /** While the node has a backlog of reads, further keys wait here, and not in front of writes. */
  private static final int BACKLOG_READ_WINDOW = 16;

  private static final long MAX_CONTENT_BYTES = 4 << 20;

  private record FailureBody(byte[] key, ErrorCode error, String message) {}

  private final DataService service;
  private final HttpCall call;
  private final @Nullable FieldSelection fields;
  private final Reservation reservation;
  private final ArrayDeque<Runnable> waitingReads = new ArrayDeque<>();

  /** Excludes the stalled reads. */
  private int runningCount;

  private boolean isStarting;
  private long contentBytes;
  private long resultBytes;

  HttpBatchRead(DataService service, HttpCall call, Reservation reservation) {
    this.service = service;
    this.call = call;
    fields = DataRoutes.parseFields(call);
    this.reservation = reservation;
  }

  CompletableFuture<HttpReply> readKeys() {
    call.checkParameterNames(Set.of("key", "stale", "fields"));
    boolean allowsStale = call.getFlag("stale");
    List<byte[]> keys = call.repeatedValues();
    if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
      throw HttpError.createBadRequest(
          "parameter key must be given 1 to " + MAX_KEY_COUNT + " times");
    }
    service.admitRequest(call.receivedNanos());
    List<CompletableFuture<Record>> entries =
        keys.stream().map(key -> queueRead(key, allowsStale)).toList();
    startReads();
    return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                HttpReply.ofValues(
                    200,
                    Map.of("entries", entries.stream().map(CompletableFuture::join).toList()),
                    resultBytes));
  }

  private CompletableFuture<Record> queueRead(byte[] key, boolean allowsStale) {
    var entry = new CompletableFuture<Record>();
    if (call.caller().principal().canRead(key)) {
      waitingReads.add(() -> readKey(key, allowsStale, entry));
    } else {
      RequestException denial = call.caller().denyRead(key);
      resultBytes += (long) key.length + denial.getMessage().length();
      entry.complete(new FailureBody(key, denial.getCode(), denial.getMessage()));
    }
    return entry;
  }

  /** Iterates, so that reads that finish at once do not recurse. */
  private void startReads() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!waitingReads.isEmpty()
        && (runningCount < BACKLOG_READ_WINDOW || !service.hasReadBacklog())) {
      runningCount++;
      waitingReads.remove().run();
    }
    isStarting = false;
  }

  private void readKey(byte[] key, boolean allowsStale, CompletableFuture<Record> entry) {
    service.read(
        new Key(key),
        allowsStale,
        call.receivedNanos(),
        call.deadlineStartNanos(),
        new ResultCallback<>() {
          private boolean isInWindow = true;

          private void leaveWindow() {
            runningCount -= isInWindow ? 1 : 0;
            isInWindow = false;
            startReads();
          }

          @Override
          public void onStalled() {
            leaveWindow();
          }

          @Override
          public void onSuccess(ReadResult result) {
            long entryBytes = new RangeResult.Entry(new Key(key), result).estimateHeapBytes();
            if (contentBytes < MAX_CONTENT_BYTES && reservation.tryAddBytes(entryBytes)) {
              contentBytes += result.getContentBytes();
              resultBytes += entryBytes;
              entry.complete(DataRoutes.describeEntry(key, result, fields));
              leaveWindow();
            } else {
              onFailure(ErrorCode.OVERLOADED, "the reply is full" + RetryAdvice.READ_FEWER_KEYS);
            }
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            resultBytes += (long) key.length + message.length();
            entry.complete(new FailureBody(key, code, message));
            leaveWindow();
          }

          @Override
          public boolean isAbandoned() {
            return !call.isConnected().getAsBoolean();
          }
        });
  }
}
