package dev.weir.sim.runtime;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time and the only source of randomness. Events run one at a time, by due time and then
 * in submission order, so a seed fixes the whole execution.
 *
 * <p>Thread ownership: one thread. Separate instances share nothing.
 */
public final class Simulator {
  private static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;
  private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;

  private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private int instantEventCount;
  private long traceHash;
  private @Nullable AssertionError failure;
  private @Nullable Consumer<String> traceOutput;

  public Simulator(long seed) {
    random = new SplittableRandom(seed);
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public long getNanos() {
    return nowNanos;
  }

  /** Returns the true time, from which a host's clock may deviate. */
  public long getWallClockMillis() {
    return START_WALL_CLOCK_MS + nowNanos / 1_000_000;
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  public void scheduleMillis(long delayMs, Runnable task) {
    schedule(delayMs * 1_000_000, task);
  }

  /** Ends the run after the current event. It also works inside a future's callback. */
  public void fail(String message, @Nullable Throwable cause) {
    if (failure == null) {
      failure = new AssertionError(formatLine(message), cause);
    }
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Returns whether {@code condition}, checked after every event, held within {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (failure == null && !condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.dueNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      runEvent(events.remove());
    }
    if (failure != null) {
      throw failure;
    }
    return true;
  }

  private void runEvent(Event event) {
    instantEventCount = event.dueNanos() == nowNanos ? instantEventCount + 1 : 0;
    if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
      fail("livelock: " + instantEventCount + " events ran without advancing time", null);
    }
    nowNanos = event.dueNanos();
    eventCount++;
    addToTraceHash(nowNanos);
    event.task().run();
  }

  public long getEventCount() {
    return eventCount;
  }

  void addToTraceHash(long value) {
    traceHash = (Long.rotateLeft(traceHash, 17) ^ value) * 0x9E3779B97F4A7C15L;
  }

  /** Returns a hash of every event's time and every frame's bytes so far. */
  public long getTraceHash() {
    return traceHash;
  }

  public void setTraceOutput(Consumer<String> output) {
    traceOutput = output;
  }

  /** Prints a line if tracing is on. {@code message} must have no side effects. */
  public void trace(Supplier<String> message) {
    if (traceOutput != null) {
      traceOutput.accept(formatLine(message.get()));
    }
  }

  private String formatLine(String message) {
    return "[%.3f ms] %s".formatted(nowNanos / 1e6, message);
  }
}
