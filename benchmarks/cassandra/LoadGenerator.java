import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Runs the phases of a JSON plan against Cassandra at QUORUM. README.md describes the plan. */
public final class LoadGenerator {
  private static final long NANOS_PER_SECOND = 1_000_000_000L;
  private static final int OPEN_LOOP_MAX_IN_FLIGHT = 200_000;
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** A miss is recorded with this latency, so that percentiles rank it slowest. */
  private static final long MISS_MICROS = TimeUnit.HOURS.toMicros(1);

  enum Workload {
    PRELOAD,
    LATEST,
    HISTORY
  }

  /** Open loop if {@code writeRate} is positive, otherwise closed loop with {@code concurrency}. */
  record Phase(
      String name,
      Workload workload,
      int seconds,
      int concurrency,
      int writeRate,
      int writesPerRead) {}

  record Plan(int keyCount, int valueBytes, List<Phase> phases) {}

  /** A percentile is null if it falls on a miss. */
  record Figures(long acceptedWrites, long missedWrites, Double p50Ms, Double p99Ms) {}

  record PhaseResult(
      Phase phase,
      double seconds,
      Figures writes,
      long missedReads,
      double serverCpuSeconds,
      double clientCpuSeconds,
      List<Figures> timeline) {}

  private final CqlSession session;
  private final Plan plan;
  private final List<ProcessHandle> servers;
  private final PreparedStatement writeLatest;
  private final PreparedStatement writeHistory;
  private final PreparedStatement readLatest;
  private final SplittableRandom random = new SplittableRandom();
  private long nextPreloadKey;

  /** Starts at a time-based value, so that successive runs share no history key. */
  private long nextHistoryKey = System.currentTimeMillis() << 20;

  private LoadGenerator(CqlSession session, Plan plan, List<ProcessHandle> servers) {
    this.session = session;
    this.plan = plan;
    this.servers = servers;
    writeLatest = session.prepare("INSERT INTO fleet.latest (id, value) VALUES (?, ?)");
    writeHistory =
        session.prepare("INSERT INTO fleet.history (id, value) VALUES (?, ?) USING TTL 3600");
    readLatest = session.prepare("SELECT value FROM fleet.latest WHERE id = ?");
  }

  /** Arguments: contact address, comma-separated server PIDs, plan file, result file. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ObjectMapper json =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    List<ProcessHandle> servers =
        Arrays.stream(arguments[1].split(","))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    Plan plan = json.readValue(Path.of(arguments[2]).toFile(), Plan.class);
    try (CqlSession session = openSession(arguments[0])) {
      createSchema(session, servers.size());
      json.writeValue(
          Path.of(arguments[3]).toFile(), new LoadGenerator(session, plan, servers).runPlan());
    }
  }

  private static CqlSession openSession(String contactAddress) {
    DriverConfigLoader config =
        DriverConfigLoader.programmaticBuilder()
            .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
            .withBoolean(DefaultDriverOption.REQUEST_DEFAULT_IDEMPOTENCE, true)
            .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
            .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, SETUP_TIMEOUT)
            .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, SETUP_TIMEOUT)
            .withDuration(DefaultDriverOption.METADATA_SCHEMA_REQUEST_TIMEOUT, SETUP_TIMEOUT)
            .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
            .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
            .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 16384)
            .withInt(DefaultDriverOption.CONNECTION_MAX_ORPHAN_REQUESTS, 8192)
            .build();
    // The default load balancing policy is token-aware and avoids slow replicas.
    return CqlSession.builder()
        .withConfigLoader(config)
        .withLocalDatacenter("datacenter1")
        .addContactPoint(new InetSocketAddress(contactAddress, 9042))
        .build();
  }

  private static void createSchema(CqlSession session, int nodeCount) throws InterruptedException {
    long deadline = System.nanoTime() + SETUP_TIMEOUT.toNanos();
    while (session.getMetadata().getNodes().values().stream()
            .filter(node -> node.getOpenConnections() > 0)
            .count()
        < nodeCount) {
      if (System.nanoTime() > deadline) {
        throw new IllegalStateException(
            "fewer than " + nodeCount + " nodes connected after " + SETUP_TIMEOUT);
      }
      Thread.sleep(200);
    }
    String columns = " (id bigint PRIMARY KEY, value blob) WITH compression = {'enabled': false}";
    for (String statement :
        List.of(
            "CREATE KEYSPACE IF NOT EXISTS fleet WITH replication = "
                + "{'class': 'NetworkTopologyStrategy', 'datacenter1': 3}",
            "CREATE TABLE IF NOT EXISTS fleet.latest" + columns,
            "CREATE TABLE IF NOT EXISTS fleet.history" + columns)) {
      session.execute(SimpleStatement.newInstance(statement).setTimeout(SETUP_TIMEOUT));
    }
  }

  private List<PhaseResult> runPlan() throws InterruptedException {
    List<PhaseRun> runs = new ArrayList<>();
    for (Phase phase : plan.phases()) {
      System.out.println("phase " + phase.name());
      PhaseRun run = new PhaseRun(phase);
      run.sendRequests();
      runs.add(run);
    }
    List<PhaseResult> results = new ArrayList<>();
    for (PhaseRun run : runs) {
      results.add(run.awaitResult());
    }
    return results;
  }

  private BoundStatement createWrite(Workload workload) {
    byte[] bytes = new byte[plan.valueBytes()];
    random.nextBytes(bytes);
    ByteBuffer value = ByteBuffer.wrap(bytes);
    return switch (workload) {
      case PRELOAD -> writeLatest.bind(nextPreloadKey++, value);
      case LATEST -> writeLatest.bind(random.nextLong(plan.keyCount()), value);
      case HISTORY -> writeHistory.bind(nextHistoryKey++, value);
    };
  }

  private static double getCpuSeconds(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  private static Figures getFigures(Histogram latency) {
    long missCount = latency.getCountAtValue(MISS_MICROS);
    return new Figures(
        latency.getTotalCount() - missCount,
        missCount,
        getPercentileMs(latency, 50),
        getPercentileMs(latency, 99));
  }

  private static Double getPercentileMs(Histogram latency, double percentile) {
    long micros = latency.getValueAtPercentile(percentile);
    return latency.valuesAreEquivalent(micros, MISS_MICROS) ? null : micros / 1e3;
  }

  /** A request belongs to the phase and second in which it was scheduled. */
  private final class PhaseRun {
    private final Phase phase;
    private final int maxInFlight;
    private final Semaphore permits;
    private final List<Histogram> latencyBySecond = new ArrayList<>();
    private final LongAdder missedReads = new LongAdder();
    private double seconds;
    private double serverCpuSeconds;
    private double clientCpuSeconds;

    PhaseRun(Phase phase) {
      this.phase = phase;
      maxInFlight = phase.writeRate() > 0 ? OPEN_LOOP_MAX_IN_FLIGHT : phase.concurrency();
      permits = new Semaphore(maxInFlight);
    }

    void sendRequests() throws InterruptedException {
      List<ProcessHandle> client = List.of(ProcessHandle.current());
      double serverCpuAtStart = getCpuSeconds(servers);
      double clientCpuAtStart = getCpuSeconds(client);
      long start = System.nanoTime();
      for (long writeIndex = 0; ; writeIndex++) {
        // In open loop, a wait for a permit counts as latency, because the schedule is fixed.
        permits.acquire();
        long offset =
            phase.writeRate() > 0
                ? writeIndex * NANOS_PER_SECOND / phase.writeRate()
                : System.nanoTime() - start;
        if (phase.workload() == Workload.PRELOAD
            ? nextPreloadKey == plan.keyCount()
            : offset >= phase.seconds() * NANOS_PER_SECOND) {
          permits.release();
          break;
        }
        while (System.nanoTime() < start + offset) {
          LockSupport.parkNanos(start + offset - System.nanoTime());
        }
        sendWrite(start + offset, getHistogram((int) (offset / NANOS_PER_SECOND)));
        if (phase.writesPerRead() > 0 && writeIndex % phase.writesPerRead() == 0) {
          permits.acquire();
          sendRead();
        }
      }
      seconds = (double) (System.nanoTime() - start) / NANOS_PER_SECOND;
      serverCpuSeconds = getCpuSeconds(servers) - serverCpuAtStart;
      clientCpuSeconds = getCpuSeconds(client) - clientCpuAtStart;
    }

    private Histogram getHistogram(int second) {
      while (latencyBySecond.size() <= second) {
        latencyBySecond.add(new ConcurrentHistogram(MISS_MICROS, 2));
      }
      return latencyBySecond.get(second);
    }

    private void sendWrite(long scheduledNanos, Histogram latency) {
      session
          .executeAsync(createWrite(phase.workload()))
          .whenComplete(
              (result, error) -> {
                latency.recordValue(
                    error == null ? (System.nanoTime() - scheduledNanos) / 1000 : MISS_MICROS);
                permits.release();
              });
    }

    private void sendRead() {
      session
          .executeAsync(readLatest.bind(random.nextLong(plan.keyCount())))
          .whenComplete(
              (result, error) -> {
                if (error != null) {
                  missedReads.increment();
                }
                permits.release();
              });
    }

    PhaseResult awaitResult() throws InterruptedException {
      permits.acquire(maxInFlight);
      Histogram total = new Histogram(MISS_MICROS, 2);
      latencyBySecond.forEach(total::add);
      return new PhaseResult(
          phase,
          seconds,
          getFigures(total),
          missedReads.sum(),
          serverCpuSeconds,
          clientCpuSeconds,
          latencyBySecond.stream().map(LoadGenerator::getFigures).toList());
    }
  }
}
