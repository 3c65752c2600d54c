package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.data.ChangeArguments;
import dev.weir.server.data.DataService;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RequestException;
import dev.weir.server.data.ScanArguments;
import dev.weir.server.load.RequestKind;
import dev.weir.server.load.RequestTrace;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code /v1/changes}: one page of the change feed, or server-sent events of one page each. */
record ChangeRoute(DataService service, ValueBudget valueBudget, RouteTracer tracer)
    implements Route {
  static final String PATH = "/v1/changes";

  /** A closed connection is noticed at a write. */
  private static final long HEARTBEAT_INTERVAL_MS = 5_000;

  private static final String FAILURE_FIELDS = "retry: 500\nevent: failure\ndata: ";

  private record PageBody(String cursor, boolean caughtUp, List<DataRoutes.EntryBody> entries) {}

  @Override
  public CompletableFuture<HttpReply> handle(HttpCall call) {
    call.checkParameterNames(
        Set.of("cursor", "slots", "match", "persistent", "limit", "block", "fields"));
    boolean isStream = HttpReply.acceptsEvents(call.headers());
    String lastEventId = call.headers().get("last-event-id", "");
    byte[] cursor =
        isStream && !lastEventId.isEmpty()
            ? lastEventId.getBytes(ISO_8859_1)
            : call.parameters().get("cursor");
    if (cursor == null) {
      throw HttpError.createBadRequest("missing parameter cursor; the first is NOW or START");
    }
    ChangeQuery query =
        new ChangeArguments(
                cursor, DataRoutes.parseScanArguments(call, null), call.parameters().get("block"))
            .toQuery(call.getReadScope());
    // The first event gives a stream its id at once, so that a reconnection misses nothing.
    ChangeQuery firstQuery = isStream ? query.withCursor(query.cursor(), 0) : query;
    return valueBudget.runWithReservation(
        ValueBudget.Use.RESULT,
        reservation -> {
          if (!reservation.tryAddBytes(ScanArguments.estimateCursorBytes(cursor))) {
            throw HttpError.of(ErrorCode.OVERLOADED, "too many large cursors are in flight");
          }
          return readPage(call, firstQuery, isStream);
        });
  }

  /** A browser does not reconnect after an error status, so a temporary error is an event too. */
  static boolean startsStream(HttpRequest request, HttpReply reply) {
    boolean isTemporary =
        reply.status() == HttpResponseStatus.TOO_MANY_REQUESTS.code()
            || reply.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code();
    return reply.contentType().equals(HttpReply.EVENT_STREAM_TYPE)
        || (isTemporary
            && request.uri().startsWith(PATH)
            && HttpReply.acceptsEvents(request.headers()));
  }

  private CompletableFuture<HttpReply> readPage(
      HttpCall call, ChangeQuery query, boolean isStream) {
    FieldSelection fields = DataRoutes.parseFields(call);
    RequestTrace trace = tracer.startTrace(call, RequestKind.FEED_PAGE, "GET " + PATH);
    var reply = new CompletableFuture<HttpReply>();
    var callback =
        new ResultCallback<ChangeResult>() {
          @Override
          public void onSuccess(ChangeResult page) {
            String cursor = call.getReadScope().encodeCursor(page.cursor());
            HttpReply json = describePage(page, cursor, fields);
            trace.finishRequest(json.resultBytes());
            reply.complete(isStream ? describeEvent(query, page, cursor, json) : json);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            reply.complete(HttpError.of(code, message).toReply());
          }

          @Override
          public boolean mayBlock() {
            return call.isInputOpen().getAsBoolean() && call.caller().principal().isCurrent();
          }

          @Override
          public boolean isAbandoned() {
            return !call.isConnected().getAsBoolean();
          }
        };
    try {
      service.admitRequest(call.receivedNanos());
      call.caller().recordBulkAccess(AuditEvent.Type.EXPORT, "GET " + PATH);
      service.readChanges(query, call.deadlineStartNanos(), callback);
    } catch (RequestException e) {
      callback.onFailure(e.getCode(), e.getMessage());
    }
    return reply;
  }

  private static HttpReply describePage(
      ChangeResult page, String cursor, @Nullable FieldSelection fields) {
    return HttpReply.ofValues(
        200,
        new PageBody(
            cursor, page.cursor().isCaughtUp(), DataRoutes.describeEntries(page.entries(), fields)),
        RangeResult.estimateHeapBytes(page.entries()));
  }

  private HttpReply describeEvent(
      ChangeQuery query, ChangeResult page, String cursor, HttpReply json) {
    ChangeQuery nextQuery = query.withCursor(page.cursor(), HEARTBEAT_INTERVAL_MS);
    return json.toEvent("id: " + cursor + "\ndata: ", call -> readNextEvent(call, nextQuery));
  }

  /** {@code query} has the patterns that the user had when the stream started. */
  private CompletableFuture<HttpReply> readNextEvent(HttpCall call, ChangeQuery query) {
    if (!call.getReadScope().getKeys().equals(query.filter().readableKeys())) {
      throw HttpError.of(ErrorCode.UNAVAILABLE, "the user has changed; reconnect with the last id");
    }
    return readPage(call, query, /* isStream= */ true);
  }

  /** Returns the event that ends a stream with the body of {@code error}. */
  static HttpReply toFailureEvent(HttpReply error) {
    return error.toEvent(FAILURE_FIELDS, null);
  }
}
