package dev.weir.server.http;

import static dev.weir.server.load.RequestKind.PAGE;
import static dev.weir.server.load.RequestKind.READ;
import static dev.weir.server.load.RequestKind.WRITE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.PageQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.DataService;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RangeArguments;
import dev.weir.server.data.ReadScope;
import dev.weir.server.data.ScanArguments;
import dev.weir.server.data.WriteArguments;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * {@code /v1/kv/{key}}, {@code /v1/range/{tag}} and {@code /v1/scan}: the data commands over HTTP.
 */
public final class DataRoutes {
  private static final String PATH = "/v1/kv/{key}";

  private record WriteBody(WriteOutcome outcome) {}

  record ReadBody(String context, List<Record> siblings, ReadSource source) {}

  private record RangeBody(@Nullable String cursor, List<EntryBody> entries) {}

  record EntryBody(byte[] key, @JsonUnwrapped ReadBody read) {}

  /** The sequence is a string because JavaScript's numbers end at 2^53. */
  record SiblingBody(
      byte @Nullable [] value,
      byte @Nullable [] writer,
      @Nullable String sequence,
      long timestampMs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiresAtMs) {}

  /** A sibling with the parameter {@code fields}. */
  private record ProjectedBody(
      Projection fields, @JsonUnwrapped @JsonIgnoreProperties("value") SiblingBody sibling) {}

  /** It is computed during the serialization, which does not run on the event loop. */
  private record Projection(FieldSelection selection, byte[] value) {
    @JsonValue
    @Nullable RawValue projectValue() {
      byte[] json = selection.projectValue(value);
      return json == null ? null : new RawValue(new String(json, UTF_8));
    }
  }

  private DataRoutes() {}

  static @Nullable FieldSelection parseFields(HttpCall call) {
    return FieldSelection.parseOption(call.parameters().get("fields"));
  }

  public static void register(
      Router router, DataService service, ValueBudget valueBudget, RouteTracer tracer) {
    Route readKeys =
        call ->
            valueBudget.runWithReservation(
                ValueBudget.Use.RESULT,
                reservation -> new HttpBatchRead(service, call, reservation).readKeys());
    router
        .addRoute(
            "PUT",
            PATH,
            Access.CLIENT,
            tracer.traceRoute(WRITE, "PUT /v1/kv", call -> write(service, call, call.body())))
        .addRoute(
            "DELETE",
            PATH,
            Access.CLIENT,
            tracer.traceRoute(WRITE, "DELETE /v1/kv", call -> write(service, call, null)))
        .addRoute(
            "GET",
            PATH,
            Access.CLIENT,
            tracer.traceRoute(READ, "GET /v1/kv", call -> read(service, call)))
        .addBatchWriteRoute("/v1/kv", new BatchWriteRoute(service, tracer))
        .addListRoute("/v1/kv", "key", tracer.traceRoute(READ, "GET /v1/kv", readKeys))
        .addRoute("GET", "/v1/hot-keys", Access.OPERATOR, call -> listHotKeys(service, call))
        .addRoute(
            "GET",
            "/v1/range/{tag}",
            Access.CLIENT,
            tracer.traceRoute(PAGE, "GET /v1/range", call -> readRange(service, call)))
        .addRoute(
            "GET",
            "/v1/scan",
            Access.CLIENT,
            tracer.traceRoute(PAGE, "GET /v1/scan", call -> scanKeys(service, call)))
        .addRoute(
            "GET", ChangeRoute.PATH, Access.CLIENT, new ChangeRoute(service, valueBudget, tracer));
  }

  private static CompletableFuture<HttpReply> write(
      DataService service, HttpCall call, byte @Nullable [] value) {
    Key key =
        admitCall(
            service,
            call,
            Set.of("key", "writer", "seq", "context", "ttl", "epoch", "latest", "priority"));
    Map<String, byte[]> parameters = call.parameters();
    var options =
        new WriteArguments(
            parameters.get("writer"),
            parameters.get("seq"),
            parameters.get("context"),
            parameters.get("ttl"),
            parameters.get("epoch"),
            parameters.get("latest"),
            parameters.get("priority"));
    WriteRequest request = options.toRequest(key, value);
    call.caller().checkWrite(request);
    var reply = new CompletableFuture<HttpReply>();
    service.write(
        request,
        call.receivedNanos(),
        call.deadlineStartNanos(),
        createCallback(call, reply, outcome -> HttpReply.ofJson(200, new WriteBody(outcome))));
    return reply;
  }

  private static CompletableFuture<HttpReply> read(DataService service, HttpCall call) {
    Key key = admitCall(service, call, Set.of("key", "stale"));
    call.caller().checkRead(key.getBytes());
    var reply = new CompletableFuture<HttpReply>();
    service.read(
        key,
        call.getFlag("stale"),
        call.receivedNanos(),
        call.deadlineStartNanos(),
        createCallback(call, reply, DataRoutes::describeResult));
    return reply;
  }

  private static CompletableFuture<HttpReply> readRange(DataService service, HttpCall call) {
    call.checkParameterNames(
        Set.of("tag", "prefix", "from", "to", "order", "limit", "cursor", "fields"));
    service.admitRequest(call.receivedNanos());
    Map<String, byte[]> parameters = call.parameters();
    var arguments =
        new RangeArguments(
            call.requireBytes("tag"),
            parameters.get("prefix"),
            parameters.get("from"),
            parameters.get("to"),
            parameters.get("order"),
            parameters.get("limit"),
            parameters.get("cursor"));
    return readPage(service, call, arguments.toQuery(call.getReadScope()));
  }

  private static CompletableFuture<HttpReply> scanKeys(DataService service, HttpCall call) {
    call.checkParameterNames(Set.of("slots", "match", "persistent", "cursor", "limit", "fields"));
    call.caller().recordBulkAccess(AuditEvent.Type.EXPORT, "GET /v1/scan");
    service.admitRequest(call.receivedNanos());
    return readPage(
        service,
        call,
        parseScanArguments(call, call.parameters().get("cursor")).toQuery(call.getReadScope()));
  }

  public static ScanArguments parseScanArguments(HttpCall call, byte @Nullable [] cursor) {
    Map<String, byte[]> parameters = call.parameters();
    byte[] slots = parameters.get("slots");
    byte[] firstSlot = null;
    byte[] lastSlot = null;
    if (slots != null) {
      int separatorIndex = new String(slots, US_ASCII).indexOf('-');
      if (separatorIndex < 0) {
        throw HttpError.createBadRequest(
            "slots must be FIRST-LAST, but is " + Arguments.quoteArgument(slots));
      }
      firstSlot = Arrays.copyOf(slots, separatorIndex);
      lastSlot = Arrays.copyOfRange(slots, separatorIndex + 1, slots.length);
    }
    return new ScanArguments(
        firstSlot,
        lastSlot,
        parameters.get("match"),
        call.getFlag("persistent"),
        cursor,
        parameters.get("limit"));
  }

  private static CompletableFuture<HttpReply> readPage(
      DataService service, HttpCall call, PageQuery query) {
    FieldSelection fields = parseFields(call);
    var reply = new CompletableFuture<HttpReply>();
    service.readRange(
        query,
        call.receivedNanos(),
        call.deadlineStartNanos(),
        createCallback(call, reply, page -> describePage(page, call.getReadScope(), fields)));
    return reply;
  }

  private static Key admitCall(DataService service, HttpCall call, Set<String> parameterNames) {
    call.checkParameterNames(parameterNames);
    service.admitRequest(call.receivedNanos());
    return new Key(call.requireBytes("key"));
  }

  private static HttpReply describeResult(ReadResult result) {
    return HttpReply.ofValues(
        result.siblings().isEmpty() ? 404 : 200,
        createReadBody(result, /* showsExpiry= */ false, /* fields= */ null),
        result.estimateHeapBytes());
  }

  private static HttpReply describePage(
      RangeResult page, ReadScope scope, @Nullable FieldSelection fields) {
    return HttpReply.ofValues(
        200,
        new RangeBody(scope.encodeCursor(page), describeEntries(page.entries(), fields)),
        RangeResult.estimateHeapBytes(page.entries()));
  }

  static List<EntryBody> describeEntries(
      List<RangeResult.Entry> entries, @Nullable FieldSelection fields) {
    return entries.stream()
        .map(
            it ->
                new EntryBody(
                    it.key().getBytes(),
                    createReadBody(it.result(), /* showsExpiry= */ true, fields)))
        .toList();
  }

  static EntryBody describeEntry(byte[] key, ReadResult result, @Nullable FieldSelection fields) {
    return new EntryBody(key, createReadBody(result, /* showsExpiry= */ false, fields));
  }

  private static CompletableFuture<HttpReply> listHotKeys(DataService service, HttpCall call) {
    call.checkParameterNames(Set.of());
    return CompletableFuture.completedFuture(
        HttpReply.ofJson(200, Map.of("hot_keys", service.getHotKeys().listKeys())));
  }

  private static ReadBody createReadBody(
      ReadResult result, boolean showsExpiry, @Nullable FieldSelection fields) {
    return new ReadBody(
        new String(result.context(), US_ASCII),
        result.siblings().stream()
            .map(
                it ->
                    describeSibling(
                        it,
                        showsExpiry ? result.time().estimateExpiryMs(it) : Version.NEVER_EXPIRES))
            .<Record>map(
                it ->
                    fields == null
                        ? it
                        : new ProjectedBody(
                            new Projection(fields, Objects.requireNonNull(it.value())), it))
            .toList(),
        result.source());
  }

  private static SiblingBody describeSibling(Version sibling, long expiryMs) {
    Actor actor = sibling.dot().actor();
    return new SiblingBody(
        sibling.value(),
        actor.isWriter() ? actor.id() : null,
        actor.isWriter() ? Long.toString(sibling.dot().sequence()) : null,
        sibling.writtenAtMs(),
        expiryMs == Version.NEVER_EXPIRES ? null : expiryMs);
  }

  private static <T> ResultCallback<T> createCallback(
      HttpCall call, CompletableFuture<HttpReply> reply, Function<T, HttpReply> describe) {
    return new ResultCallback<>() {
      @Override
      public void onSuccess(T result) {
        reply.completeAsync(() -> describe.apply(result), Runnable::run);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        reply.complete(HttpError.of(code, message).toReply());
      }

      @Override
      public boolean isAbandoned() {
        return !call.isConnected().getAsBoolean();
      }
    };
  }
}
