package dev.weir.indexer.http;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.indexer.index.Match;
import dev.weir.indexer.index.RowTable;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpReply;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenCustomHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The server-sent events of one box query. It repeats the query and sends the difference, so the
 * index keeps no subscriptions, and a slow client only gets fewer events.
 *
 * <p>Thread ownership: one step runs at a time.
 */
final class ViewportStream {
  /** Bounds what a stream keeps between its events to 200 KiB. */
  static final int MAX_KEY_COUNT = 10_000;

  private static final long MIN_INTERVAL_MS = 200;

  /** A stream takes at most about this fraction of a thread, however large its box is. */
  private static final int IDLE_TIME_FACTOR = 10;

  private final Function<HttpCall, Viewport> query;
  private final Executor executor;
  private Object2LongMap<byte[]> hashesByKey =
      new Object2LongOpenCustomHashMap<>(RowTable.KEY_STRATEGY);
  private long delayMs = MIN_INTERVAL_MS;

  ViewportStream(Function<HttpCall, Viewport> query, Executor executor) {
    this.query = query;
    this.executor = executor;
  }

  /** The first event has all keys, so a client that reconnects needs no event id. */
  HttpReply createFirstEvent(HttpCall call) {
    Viewport viewport = query.apply(call);
    viewport.matches().forEach(match -> hashesByKey.put(match.key(), hashMatch(match)));
    return viewport.toReply().toEvent("retry: 500\nevent: snapshot\ndata: ", this::awaitEvent);
  }

  /** An event can be empty. It then reports the lag, and detects a closed connection. */
  private CompletableFuture<HttpReply> awaitEvent(HttpCall call) {
    return CompletableFuture.supplyAsync(
        () -> createChangeEvent(call),
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, executor));
  }

  private HttpReply createChangeEvent(HttpCall call) {
    long startNanos = System.nanoTime();
    Viewport viewport = query.apply(call);
    Object2LongMap<byte[]> previous = hashesByKey;
    hashesByKey =
        new Object2LongOpenCustomHashMap<>(viewport.matches().size(), RowTable.KEY_STRATEGY);
    List<Match> entered = new ArrayList<>();
    List<Match> changed = new ArrayList<>();
    for (Match match : viewport.matches()) {
      long hash = hashMatch(match);
      hashesByKey.put(match.key(), hash);
      if (!previous.containsKey(match.key())) {
        entered.add(match);
      } else if (previous.getLong(match.key()) != hash) {
        changed.add(match);
      }
    }
    HttpReply reply =
        viewport.toReply(
            entered.size() + changed.size(),
            json -> {
              viewport.writeEntries(json, "entered", entered);
              viewport.writeEntries(json, "changed", changed);
              writeExits(json, previous.keySet());
            });
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    delayMs = Math.max(MIN_INTERVAL_MS, IDLE_TIME_FACTOR * elapsedMs);
    return reply.toEvent("event: changes\ndata: ", this::awaitEvent);
  }

  private void writeExits(JsonGenerator json, Set<byte[]> previousKeys) throws IOException {
    json.writeArrayFieldStart("exited");
    for (byte[] key : previousKeys) {
      if (!hashesByKey.containsKey(key)) {
        json.writeStartObject();
        Viewport.writeKey(json, key);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }

  private static long hashMatch(Match match) {
    return Hashing.komihash5_0()
        .hashStream()
        .putDouble(match.longitude())
        .putDouble(match.latitude())
        .putLong(match.timestampMs())
        .putBytes(match.fields())
        .getAsLong();
  }
}
