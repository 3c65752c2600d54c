import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** One period of load. A write belongs to the second in which it was scheduled. */
final class Trial {
  private static final long NANOS_PER_SECOND = 1_000_000_000L;
  private static final int SAMPLE_COUNT = 300;

  /** A miss is recorded with this latency, so that percentiles rank it slowest. */
  private static final long MISS_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Delays the next write after a miss, so that a closed loop does not spin on refusals. */
  private static final Executor BACKOFF =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

  /**
   * At most {@code concurrency} writes are in flight. The loop is open if {@code writeRate} is
   * positive. A positive {@code writeCount} replaces {@code seconds}, and has a sample read back.
   */
  record Plan(String workload, int concurrency, int writeRate, int seconds, long writeCount) {}

  /** A percentile is null if it falls on a miss. */
  record Figures(
      double seconds, long acceptedWrites, long missedWrites, Double p50Ms, Double p99Ms) {}

  record Result(Figures writes, List<Figures> writesBySecond) {}

  private final Client client;
  private final Fleet fleet;
  private final Plan plan;
  private final Map<Long, Histogram> latencyBySecond = new ConcurrentSkipListMap<>();
  private final Queue<Report> samples = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean hasLoggedError = new AtomicBoolean();
  private final long startNanos = System.nanoTime();

  Trial(Client client, Fleet fleet, Plan plan) {
    this.client = client;
    this.fleet = fleet;
    this.plan = plan;
  }

  Result runTrial() throws InterruptedException {
    List<Thread> senders = new ArrayList<>();
    for (int index = 0; index < Fleet.SENDER_COUNT; index++) {
      int senderIndex = index;
      senders.add(new Thread(() -> sendReports(senderIndex)));
    }
    senders.forEach(Thread::start);
    for (Thread sender : senders) {
      sender.join();
    }
    double seconds = (double) getElapsedNanos() / NANOS_PER_SECOND;
    for (Report sample : samples) {
      if (!Arrays.equals(client.readValue(sample), sample.value())) {
        throw new IllegalStateException("an acknowledged value is absent or wrong: " + sample);
      }
    }
    Histogram total = new Histogram(MISS_MICROS, 2);
    latencyBySecond.values().forEach(total::add);
    return new Result(
        getFigures(total, seconds),
        latencyBySecond.values().stream().map(latency -> getFigures(latency, 1)).toList());
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Returns after the last reply. */
  private void sendReports(int senderIndex) {
    int permitCount = Math.max(1, plan.concurrency() / Fleet.SENDER_COUNT);
    Semaphore permits = new Semaphore(permitCount);
    boolean isHistory = plan.workload().equals("history");
    boolean isCounted = plan.writeCount() > 0;
    long sampleInterval = Math.max(1, plan.writeCount() / SAMPLE_COUNT);
    for (long sentCount = 0; ; sentCount++) {
      // In an open loop, a wait for a permit counts as latency, because the schedule is fixed.
      permits.acquireUninterruptibly();
      long writeIndex = sentCount * Fleet.SENDER_COUNT + senderIndex;
      long scheduledNanos =
          plan.writeRate() > 0
              ? writeIndex * NANOS_PER_SECOND / plan.writeRate()
              : getElapsedNanos();
      long second = scheduledNanos / NANOS_PER_SECOND;
      if (isCounted ? writeIndex >= plan.writeCount() : second >= plan.seconds()) {
        permits.acquireUninterruptibly(permitCount - 1);
        return;
      }
      Report report =
          fleet.createReport(senderIndex, isHistory, isCounted && sentCount % sampleInterval == 0);
      Histogram latency =
          latencyBySecond.computeIfAbsent(second, unused -> new AtomicHistogram(MISS_MICROS, 2));
      while (getElapsedNanos() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - getElapsedNanos());
      }
      client.writeReport(
          report,
          error -> {
            if (error == null) {
              latency.recordValue((getElapsedNanos() - scheduledNanos) / 1000);
              if (report.isSampled()) {
                samples.add(report);
              }
              permits.release();
            } else {
              latency.recordValue(MISS_MICROS);
              if (!hasLoggedError.getAndSet(true)) {
                System.err.println("first error of " + plan + ": " + error);
              }
              BACKOFF.execute(permits::release);
            }
          });
    }
  }

  private static Figures getFigures(Histogram latency, double seconds) {
    long missCount = latency.getCountAtValue(MISS_MICROS);
    return new Figures(
        seconds,
        latency.getTotalCount() - missCount,
        missCount,
        getPercentileMs(latency, 50),
        getPercentileMs(latency, 99));
  }

  private static Double getPercentileMs(Histogram latency, double percentile) {
    long micros = latency.getValueAtPercentile(percentile);
    return latency.valuesAreEquivalent(micros, MISS_MICROS) ? null : micros / 1e3;
  }
}
