import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Prepared statements at QUORUM. The default routing is token-aware and avoids slow replicas. */
final class CassandraAdapter implements Client {
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);
  private static final String NO_COMPRESSION = "{'enabled': false}";
  private static final String LATEST_COMPRESSION = "{'class': 'LZ4Compressor'}";
  private static final String HISTORY_COMPRESSION =
      "{'class': 'ZstdCompressor', 'compression_level': 1, 'chunk_length_in_kb': 32}";

  private final CqlSession session;
  private final PreparedStatement writeLatest;
  private final PreparedStatement writeHistory;
  private final PreparedStatement readHistory;

  CassandraAdapter(List<InetSocketAddress> addresses, boolean isCompressible)
      throws InterruptedException {
    session = openSession(addresses);
    waitForNodes(addresses.size());
    for (String statement :
        List.of(
            "CREATE KEYSPACE fleet WITH replication = "
                + "{'class': 'NetworkTopologyStrategy', 'datacenter1': 3}",
            "CREATE TABLE fleet.latest (id int PRIMARY KEY, value blob) WITH compression = "
                + (isCompressible ? LATEST_COMPRESSION : NO_COMPRESSION),
            "CREATE TABLE fleet.history (id int, sequence bigint, value blob,"
                + " PRIMARY KEY (id, sequence)) WITH compression = "
                + (isCompressible ? HISTORY_COMPRESSION : NO_COMPRESSION))) {
      session.execute(SimpleStatement.newInstance(statement).setTimeout(SETUP_TIMEOUT));
    }
    writeLatest = session.prepare("INSERT INTO fleet.latest (id, value) VALUES (?, ?)");
    writeHistory =
        session.prepare(
            "INSERT INTO fleet.history (id, sequence, value) VALUES (?, ?, ?) USING TTL "
                + TTL_SECONDS);
    readHistory = session.prepare("SELECT value FROM fleet.history WHERE id = ? AND sequence = ?");
  }

  private static CqlSession openSession(List<InetSocketAddress> addresses) {
    DriverConfigLoader config =
        DriverConfigLoader.programmaticBuilder()
            .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
            .withBoolean(DefaultDriverOption.REQUEST_DEFAULT_IDEMPOTENCE, true)
            .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMillis(TIMEOUT_MS))
            .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, SETUP_TIMEOUT)
            .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, SETUP_TIMEOUT)
            .withDuration(DefaultDriverOption.METADATA_SCHEMA_REQUEST_TIMEOUT, SETUP_TIMEOUT)
            .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 16384)
            .withInt(DefaultDriverOption.CONNECTION_MAX_ORPHAN_REQUESTS, 8192)
            .build();
    return CqlSession.builder()
        .withConfigLoader(config)
        .withLocalDatacenter("datacenter1")
        .addContactPoints(addresses)
        .build();
  }

  private void waitForNodes(int nodeCount) throws InterruptedException {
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
  }

  @Override
  public void writeReport(Report report, Consumer<Throwable> onReply) {
    ByteBuffer value = ByteBuffer.wrap(report.value());
    session
        .executeAsync(
            report.isHistory()
                ? writeHistory.bind(report.vehicleId(), report.sequence(), value)
                : writeLatest.bind(report.vehicleId(), value))
        .whenComplete((result, error) -> onReply.accept(error));
  }

  @Override
  public byte[] readValue(Report report) {
    Row row = session.execute(readHistory.bind(report.vehicleId(), report.sequence())).one();
    return row == null ? null : ByteUtils.getArray(row.getByteBuffer(0));
  }
}
