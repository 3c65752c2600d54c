package dev.weir.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.admin.RequestLoad;
import dev.weir.core.admin.RequestLoad.Stage;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Counts a node's or a proxy's data requests by client, and keeps the slow ones. A request costs
 * one lookup. Thread ownership: the event loop only.
 */
public final class RequestLog {
  /** The default is the promised p99 of writes. */
  public static final Setting<Long> THRESHOLD_MS =
      Setting.ofLong("slow_log.threshold_ms", 50, 1, 3_600_000);

  static final long WINDOW_MS = 10_000;

  /** Further clients of a window count as one for each user. */
  static final int MAX_CLIENT_COUNT = 1024;

  /** A restart or one pause makes fewer consecutive windows slow. */
  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  /** With fewer, one write would decide the p99. */
  private static final int MIN_WINDOW_WRITE_COUNT = 200;

  private static final int TOP_USER_COUNT = 3;
  private static final int MAX_KEY_BYTES = 128;

  /** A user's keys and pages since the process started. */
  public record UserCounts(long writeCount, long readCount, long pageCount) {}

  private static final class Counts {
    long writeCount;
    long readCount;
    long pageCount;
    long resultBytes;
    long slowCount;

    Counts addCounts(Counts other) {
      writeCount += other.writeCount;
      readCount += other.readCount;
      pageCount += other.pageCount;
      resultBytes += other.resultBytes;
      slowCount += other.slowCount;
      return this;
    }
  }

  private static final class Window {
    final long startNanos;
    final Map<ClientId, Counts> clients = new HashMap<>();
    final double[] slowMsByStage = new double[Stage.values().length];
    long writeCount;
    long slowWriteCount;

    Window(long startNanos) {
      this.startNanos = startNanos;
    }

    Counts getCounts(ClientId client) {
      Counts counts = clients.get(client);
      return counts != null
          ? counts
          : clients.computeIfAbsent(
              clients.size() < MAX_CLIENT_COUNT ? client : new ClientId(client.user(), "other", ""),
              unused -> new Counts());
    }

    void addToUsers(Map<String, Counts> users) {
      clients.forEach(
          (client, counts) ->
              users.computeIfAbsent(client.user(), unused -> new Counts()).addCounts(counts));
    }
  }

  private final EventLoop loop;
  private final long thresholdMs;
  private final SlowLog slowLog = new SlowLog();

  /** Excludes the current window. */
  private final Map<String, Counts> userTotals = new HashMap<>();

  private Window previous;
  private Window current;
  private int slowWindowCount;

  public RequestLog(EventLoop loop, Settings settings) {
    this.loop = loop;
    thresholdMs = settings.get(THRESHOLD_MS);
    previous = new Window(loop.getNanos());
    current = new Window(loop.getNanos());
  }

  /** Call once, on the event loop. */
  public RequestLog start() {
    loop.scheduleRepeating(WINDOW_MS, this::startWindow);
    return this;
  }

  /** {@code receivedNanos} excludes the backpressure on a pipeline. */
  public RequestTrace startRequest(
      ClientId client, RequestKind kind, String command, long receivedNanos) {
    return new RequestTrace(this, client, kind, command, receivedNanos, loop.getNanos());
  }

  void recordRequest(RequestTrace trace, long startedNanos, long resultBytes) {
    Counts counts = current.getCounts(trace.client);
    counts.resultBytes += resultBytes;
    switch (trace.kind) {
      case WRITE -> {
        counts.writeCount += trace.countedKeyCount;
        current.writeCount += trace.waitsOnPurpose ? 0 : trace.countedKeyCount;
      }
      case READ -> counts.readCount += trace.countedKeyCount;
      case PAGE, FEED_PAGE -> counts.pageCount++;
    }
    long nowNanos = loop.getNanos();
    if (nowNanos - trace.receivedNanos >= MILLISECONDS.toNanos(thresholdMs)
        && !trace.waitsOnPurpose) {
      counts.slowCount++;
      recordSlowRequest(trace, startedNanos, nowNanos);
    }
  }

  private void recordSlowRequest(RequestTrace trace, long startedNanos, long nowNanos) {
    boolean isWrite = trace.kind == RequestKind.WRITE;
    current.slowWriteCount += isWrite ? trace.countedKeyCount : 0;
    double totalMs = getElapsedMs(trace.receivedNanos, nowNanos);
    double queueMs = Math.min(totalMs, getElapsedMs(trace.receivedNanos, trace.dispatchedNanos));
    // The keys of a batch read start one after another.
    double orderMs =
        trace.keyCount > 1
            ? 0
            : Math.min(totalMs - queueMs, getElapsedMs(trace.dispatchedNanos, startedNanos));
    double executionMs = totalMs - queueMs - orderMs;
    current.slowMsByStage[Stage.QUEUE.ordinal()] += queueMs;
    current.slowMsByStage[Stage.ORDER.ordinal()] += orderMs;
    current.slowMsByStage[(trace.isLocal ? Stage.DISK : Stage.REPLICAS).ordinal()] += executionMs;
    long timeMs = loop.getWallClockMillis();
    slowLog.offerRequest(
        isWrite,
        timeMs,
        totalMs,
        id ->
            new SlowRequest(
                id,
                timeMs,
                trace.client,
                trace.command,
                Arrays.copyOf(trace.key, Math.min(MAX_KEY_BYTES, trace.key.length)),
                trace.keyCount,
                roundValue(totalMs),
                roundValue(queueMs),
                roundValue(orderMs),
                trace.isLocal ? roundValue(executionMs) : 0,
                trace.isLocal ? 0 : roundValue(executionMs)));
  }

  private static double getElapsedMs(long startNanos, long endNanos) {
    return Math.max(0, endNanos - startNanos) / 1e6;
  }

  private static double roundValue(double value) {
    return Math.rint(10 * value) / 10;
  }

  private void startWindow() {
    boolean isSlow =
        current.writeCount >= MIN_WINDOW_WRITE_COUNT
            && 100 * current.slowWriteCount > current.writeCount;
    slowWindowCount = isSlow ? slowWindowCount + 1 : 0;
    current.addToUsers(userTotals);
    previous = current;
    current = new Window(loop.getNanos());
  }

  public SlowLog getSlowLog() {
    return slowLog;
  }

  /** Returns the clients with the most requests first. */
  public List<ClientLoad> listClients() {
    Map<ClientId, Counts> sums = new HashMap<>();
    for (Window window : List.of(previous, current)) {
      window.clients.forEach(
          (client, counts) ->
              sums.computeIfAbsent(client, unused -> new Counts()).addCounts(counts));
    }
    double seconds = getWindowSeconds();
    return sums.entrySet().stream()
        .map(
            entry ->
                new ClientLoad(
                    entry.getKey(),
                    roundValue(entry.getValue().writeCount / seconds),
                    roundValue(entry.getValue().readCount / seconds),
                    roundValue(entry.getValue().pageCount / seconds),
                    Math.rint(entry.getValue().resultBytes / seconds),
                    roundValue(entry.getValue().slowCount / seconds)))
        .sorted(Comparator.comparingDouble(ClientLoad::getRequestRate).reversed())
        .toList();
  }

  private double getWindowSeconds() {
    return Math.max(1, (loop.getNanos() - previous.startNanos) / 1e9);
  }

  public Map<String, UserCounts> getUserCounts() {
    Map<String, Counts> sums = new HashMap<>();
    userTotals.forEach((user, counts) -> sums.put(user, new Counts().addCounts(counts)));
    current.addToUsers(sums);
    Map<String, UserCounts> result = new TreeMap<>();
    sums.forEach(
        (user, it) -> result.put(user, new UserCounts(it.writeCount, it.readCount, it.pageCount)));
    return result;
  }

  public RequestLoad summarizeLoad() {
    Map<String, Counts> users = new HashMap<>();
    previous.addToUsers(users);
    current.addToUsers(users);
    double seconds = getWindowSeconds();
    return new RequestLoad(
        slowWindowCount >= MIN_SLOW_WINDOW_COUNT
            ? new RequestLoad.SlowWrites(
                (double) previous.slowWriteCount / previous.writeCount, thresholdMs)
            : null,
        Stream.of(Stage.values())
            .filter(stage -> getSlowMs(stage) > 0)
            .max(Comparator.comparingDouble(this::getSlowMs))
            .orElse(null),
        users.entrySet().stream()
            .map(
                it ->
                    new RequestLoad.UserRate(
                        it.getKey(),
                        roundValue(
                            (it.getValue().writeCount
                                    + it.getValue().readCount
                                    + it.getValue().pageCount)
                                / seconds)))
            .sorted(Comparator.comparingDouble(RequestLoad.UserRate::requestsPerSecond).reversed())
            .limit(TOP_USER_COUNT)
            .toList());
  }

  private double getSlowMs(Stage stage) {
    return previous.slowMsByStage[stage.ordinal()] + current.slowMsByStage[stage.ordinal()];
  }
}
