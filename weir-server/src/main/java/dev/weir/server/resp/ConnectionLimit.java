package dev.weir.server.resp;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code client.max_connections}. At the limit, any new connection displaces an
 * unauthenticated one, and one that may write displaces an idle or read-only one that has never
 * written. Thread ownership: the event loop only.
 */
final class ConnectionLimit {
  /** A connection that may write, but has not, is displaced only after this long without input. */
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int maxCount;
  private final LongSupplier clockNanos;
  private final Set<ClientConnection> admitted = new LinkedHashSet<>();

  /** Oldest first. Those that have authenticated since are removed lazily. */
  private final Set<ClientConnection> unauthenticated = new LinkedHashSet<>();

  /** Longest idle first. It is rebuilt at most once per tick, so a flood causes no more scans. */
  private final ArrayDeque<ClientConnection> readers = new ArrayDeque<>();

  private long nextScanNanos;

  ConnectionLimit(int maxCount, LongSupplier clockNanos) {
    this.maxCount = maxCount;
    this.clockNanos = clockNanos;
    nextScanNanos = clockNanos.getAsLong();
  }

  /** Returns whether a new connection can be admitted, at least if it proves that it may write. */
  boolean hasCapacityForWriter() {
    return admitted.size() < maxCount || findUnauthenticated() != null || findReader() != null;
  }

  boolean tryAdmit(ClientConnection connection) {
    if (admitted.size() >= maxCount) {
      ClientConnection evicted = findUnauthenticated();
      if (evicted == null && connection.getSession().getPrincipal().canWriteAnyKey()) {
        evicted = findReader();
      }
      if (evicted == null) {
        return false;
      }
      removeConnection(evicted);
      evicted.closeConnection();
    }
    admitted.add(connection);
    unauthenticated.add(connection);
    return true;
  }

  void removeConnection(ClientConnection connection) {
    admitted.remove(connection);
    unauthenticated.remove(connection);
  }

  private @Nullable ClientConnection findUnauthenticated() {
    for (var iterator = unauthenticated.iterator(); iterator.hasNext(); iterator.remove()) {
      ClientConnection oldest = iterator.next();
      if (!oldest.isAuthenticated()) {
        return oldest;
      }
    }
    return null;
  }

  private @Nullable ClientConnection findReader() {
    long nowNanos = clockNanos.getAsLong();
    if (nowNanos - nextScanNanos >= 0) {
      nextScanNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(RespServer.TICK_MS);
      readers.clear();
      admitted.stream()
          .filter(connection -> isEvictable(connection, nowNanos))
          .sorted(Comparator.comparingLong(it -> it.getSession().lastInputNanos - nowNanos))
          .forEach(readers::add);
    }
    while (!readers.isEmpty()
        && !(admitted.contains(readers.element()) && isEvictable(readers.element(), nowNanos))) {
      readers.remove();
    }
    return readers.peek();
  }

  private static boolean isEvictable(ClientConnection connection, long nowNanos) {
    Session session = connection.getSession();
    return (session.isAuthenticated() && !session.getPrincipal().canWriteAnyKey())
        || (!session.hasWritten()
            && connection.isIdle()
            && nowNanos - session.lastInputNanos >= MIN_IDLE_NANOS);
  }
}
