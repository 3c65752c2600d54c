import io.valkey.Connection;
import io.valkey.DefaultJedisClientConfig;
import io.valkey.HostAndPort;
import io.valkey.Protocol;
import io.valkey.Protocol.Command;
import io.valkey.Protocol.Keyword;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Shards by vehicle. Each pipeline ends in {@code WAITAOF 1 1}, which blocks its connection until
 * the primary and one replica have synced, so each primary gets several connections.
 */
final class ValkeyAdapter implements Client {
  private static final int CONNECTIONS_PER_PRIMARY = 64;
  private static final byte[] TTL_ARGUMENT = Protocol.toByteArray(TTL_SECONDS);

  private record Request(Report report, Consumer<Throwable> onReply) {}

  private final List<InetSocketAddress> primaries;
  private final List<BlockingQueue<Request>> queues = new ArrayList<>();

  ValkeyAdapter(List<InetSocketAddress> primaries) {
    this.primaries = primaries;
    for (InetSocketAddress primary : primaries) {
      BlockingQueue<Request> queue = new LinkedBlockingQueue<>();
      queues.add(queue);
      new Thread(() -> pollReplicas(openConnection(primary))).start();
      for (int index = 0; index < CONNECTIONS_PER_PRIMARY; index++) {
        Connection connection = openConnection(primary);
        new Thread(() -> sendPipelines(queue, connection)).start();
      }
    }
  }

  private static Connection openConnection(InetSocketAddress address) {
    return new Connection(
        new HostAndPort(address.getHostString(), address.getPort()),
        DefaultJedisClientConfig.builder().socketTimeoutMillis(60_000).build());
  }

  /**
   * A replica answers the primary's request for its offsets before it has synced, and then reports
   * only once a second. A WAIT for more replicas than exist repeats that request every 1 to 2 ms.
   */
  private static void pollReplicas(Connection connection) {
    while (true) {
      connection.sendCommand(Command.WAIT, "3", "1");
      connection.getIntegerReply();
    }
  }

  private static void sendPipelines(BlockingQueue<Request> queue, Connection connection) {
    try {
      while (true) {
        List<Request> requests = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(requests);
        sendPipeline(requests, connection);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void sendPipeline(List<Request> requests, Connection connection) {
    for (Request request : requests) {
      Report report = request.report();
      if (report.isHistory()) {
        connection.sendCommand(
            Command.SET, report.formatKey(), report.value(), Keyword.EX.getRaw(), TTL_ARGUMENT);
      } else {
        connection.sendCommand(Command.SET, report.formatKey(), report.value());
      }
    }
    connection.sendCommand(Command.WAITAOF, "1", "1", Integer.toString(TIMEOUT_MS));
    List<Object> replies = connection.getMany(requests.size() + 1);
    Object waitReply = replies.get(requests.size());
    Throwable syncError =
        waitReply instanceof List<?> counts && !counts.contains(0L)
            ? null
            : new IllegalStateException("WAITAOF returned " + waitReply);
    for (int index = 0; index < requests.size(); index++) {
      Throwable error = replies.get(index) instanceof Throwable setError ? setError : syncError;
      requests.get(index).onReply().accept(error);
    }
  }

  @Override
  public void writeReport(Report report, Consumer<Throwable> onReply) {
    queues.get(report.vehicleId() % queues.size()).add(new Request(report, onReply));
  }

  @Override
  public byte[] readValue(Report report) {
    try (Connection connection =
        openConnection(primaries.get(report.vehicleId() % primaries.size()))) {
      connection.sendCommand(Command.GET, report.formatKey());
      return connection.getBinaryBulkReply();
    }
  }
}
