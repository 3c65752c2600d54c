package dev.weir.server.http;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.range.RangeResult;
import dev.weir.core.store.ValueBudget.Reservation;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RetryAdvice;
import dev.weir.server.data.DataService;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One {@code GET /v1/kv?key=A&key=B}. Thread ownership: the event loop only. */
final class BatchRead {
  /** A congested coordinator admits this many reads at once. */
  private static final int MAX_KEY_COUNT = 256;

  private static final long MAX_CONTENT_BYTES = 4 << 20;

  private record FailureBody(byte[] key, ErrorCode error, String message) {}

  private final HttpCall call;
  private final Reservation reservation;
  private long contentBytes;
  private long resultBytes;

  BatchRead(HttpCall call, Reservation reservation) {
    this.call = call;
    this.reservation = reservation;
  }

  CompletableFuture<HttpReply> readKeys(DataService service) {
    call.checkParameterNames(Set.of("key", "stale"));
    boolean allowsStale = call.getFlag("stale");
    List<byte[]> keys = call.repeatedValues();
    if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
      throw HttpError.createBadRequest(
          "parameter key must be given 1 to " + MAX_KEY_COUNT + " times");
    }
    service.admitRequest(call.receivedNanos());
    List<CompletableFuture<Record>> entries =
        keys.stream().map(key -> readKey(service, key, allowsStale)).toList();
    return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                HttpReply.ofValues(
                    200,
                    Map.of("entries", entries.stream().map(CompletableFuture::join).toList()),
                    resultBytes));
  }

  private CompletableFuture<Record> readKey(DataService service, byte[] key, boolean allowsStale) {
    var entry = new CompletableFuture<Record>();
    service.read(
        new Key(key),
        allowsStale,
        call.receivedNanos(),
        call.deadlineStartNanos(),
        new ResultCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            long entryBytes = new RangeResult.Entry(new Key(key), result).estimateHeapBytes();
            if (contentBytes < MAX_CONTENT_BYTES && reservation.tryAddBytes(entryBytes)) {
              contentBytes += result.getContentBytes();
              resultBytes += entryBytes;
              entry.complete(DataRoutes.describeEntry(key, result));
            } else {
              onFailure(ErrorCode.OVERLOADED, "the reply is full" + RetryAdvice.READ_FEWER_KEYS);
            }
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            resultBytes += (long) key.length + message.length();
            entry.complete(new FailureBody(key, code, message));
          }

          @Override
          public boolean isAbandoned() {
            return !call.isConnected().getAsBoolean();
          }
        });
    return entry;
  }
}
