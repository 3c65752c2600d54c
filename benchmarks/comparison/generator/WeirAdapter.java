import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The Java client with default settings. */
final class WeirAdapter implements Client {
  private static final Duration TTL = Duration.ofSeconds(TTL_SECONDS);

  private final WeirClient client;

  WeirAdapter(List<InetSocketAddress> addresses) {
    client = WeirClient.builder().seeds(addresses).build();
  }

  @Override
  public void writeReport(Report report, Consumer<Throwable> onReply) {
    WriteOptions options = WriteOptions.ofWriter("v" + report.vehicleId(), report.sequence());
    client
        .put(
            report.formatKey(), report.value(), report.isHistory() ? options.withTtl(TTL) : options)
        .whenComplete((outcome, error) -> onReply.accept(error));
  }

  @Override
  public byte[] readValue(Report report) {
    List<Sibling> siblings = client.get(report.formatKey()).join().siblings();
    return siblings.size() == 1 ? siblings.get(0).value() : null;
  }
}
