package dev.weir.server.auth;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link AuditEvent}s as JSON lines, on its own thread. Thread-safe.
 *
 * <p>Invariant: recording never waits for that thread or for a disk, and no client can produce more
 * than a bounded number of lines a minute. A flood therefore cannot displace an operator's action.
 */
public final class AuditLog {
  /** For a process without a data directory. */
  public static final Consumer<String> PROCESS_LOG =
      line -> LoggerFactory.getLogger("audit").info("{}", line);

  static final int MAX_QUEUED_COUNT = 8192;

  /** Beyond this many distinct events in a period, further ones lose their host and action. */
  static final int MAX_DISTINCT_COUNT = 1024;

  private static final long WRITE_INTERVAL_MS = 200;
  private static final long PERIOD_MS = 60_000;

  private record Entry(long timeMs, AuditEvent event, long count) {}

  private record Line(String time, @JsonUnwrapped AuditEvent event, long count) {}

  /** Loaded by the writing thread. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final AtomicLong droppedCount = new AtomicLong();
  private final AtomicLongArray eventCounts = new AtomicLongArray(AuditEvent.Type.values().length);

  /** The occurrences in this period, the first of which has a line already. */
  private final Map<AuditEvent, Long> periodCounts = new ConcurrentHashMap<>();

  /** Passes the lines to {@code sink} until the result is closed, which waits up to a second. */
  public AutoCloseable start(Consumer<String> sink) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("audit", true));
    executor.scheduleWithFixedDelay(
        () -> writeLines(sink), WRITE_INTERVAL_MS, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    executor.scheduleWithFixedDelay(
        this::finishPeriod, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    return () -> {
      finishPeriod();
      executor.execute(() -> writeLines(sink));
      executor.shutdown();
      executor.awaitTermination(1, TimeUnit.SECONDS);
    };
  }

  /** Gives {@code event} a line of its own. */
  public void recordEvent(AuditEvent event) {
    eventCounts.incrementAndGet(event.event().ordinal());
    enqueueEntry(event, 1);
  }

  /**
   * Gives the first occurrence in a period a line. The rest, whatever their details, share one at
   * the end of the period.
   */
  public void recordFrequentEvent(AuditEvent event) {
    eventCounts.incrementAndGet(event.event().ordinal());
    AuditEvent group = event.withoutDetail();
    if (periodCounts.size() >= MAX_DISTINCT_COUNT && !periodCounts.containsKey(group)) {
      group = new AuditEvent(event.event(), event.user(), null, null, null);
    }
    if (periodCounts.merge(group, 1L, Long::sum) == 1) {
      enqueueEntry(event, 1);
    }
  }

  /** Counts since the start of the process, also the events that were dropped. */
  public long getEventCount(AuditEvent.Type type) {
    return eventCounts.get(type.ordinal());
  }

  private void enqueueEntry(AuditEvent event, long count) {
    if (queuedCount.incrementAndGet() > MAX_QUEUED_COUNT) {
      queuedCount.decrementAndGet();
      droppedCount.addAndGet(count);
      eventCounts.addAndGet(AuditEvent.Type.DROPPED.ordinal(), count);
    } else {
      queue.add(new Entry(System.currentTimeMillis(), event, count));
    }
  }

  void finishPeriod() {
    for (AuditEvent group : List.copyOf(periodCounts.keySet())) {
      Long count = periodCounts.remove(group);
      if (count != null && count > 1) {
        enqueueEntry(group, count - 1);
      }
    }
  }

  void writeLines(Consumer<String> sink) {
    for (Entry entry = queue.poll(); entry != null; entry = queue.poll()) {
      queuedCount.decrementAndGet();
      sink.accept(formatLine(entry));
    }
    long count = droppedCount.getAndSet(0);
    if (count > 0) {
      var event = new AuditEvent(AuditEvent.Type.DROPPED, null, null, null, null);
      sink.accept(formatLine(new Entry(System.currentTimeMillis(), event, count)));
    }
  }

  private static String formatLine(Entry entry) {
    try {
      return Json.MAPPER.writeValueAsString(
          new Line(Instant.ofEpochMilli(entry.timeMs()).toString(), entry.event(), entry.count()));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
