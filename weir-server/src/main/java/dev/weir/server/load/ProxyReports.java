package dev.weir.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.server.auth.Caller;
import dev.weir.server.data.RequestException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * The reports that proxies have recently sent to this node. Only the client password may report for
 * other users. Thread ownership: the event loop only.
 */
public final class ProxyReports {
  /** Reports go to random nodes, so a node holds few of each user. */
  static final int MAX_COUNT_PER_USER = 64;

  private static final int MAX_COUNT = 256;
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(3 * ProxyReport.INTERVAL_MS);

  private record Source(String user, String processId) {}

  private record Received(ProxyReport report, long receivedNanos) {}

  private final LongSupplier clockNanos;
  private final Map<Source, Received> reports = new HashMap<>();

  public ProxyReports(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Drops the report if there are too many. Throws {@link RequestException} if it is malformed. */
  public void addReport(Caller caller, byte[] bytes) {
    ProxyReport report = parseReport(caller, bytes);
    removeExpiredReports();
    var source = new Source(caller.principal().getName(), report.processId());
    long userCount =
        reports.keySet().stream().filter(it -> it.user().equals(source.user())).count();
    if (reports.containsKey(source)
        || (reports.size() < MAX_COUNT && userCount < MAX_COUNT_PER_USER)) {
      reports.put(source, new Received(report, clockNanos.getAsLong()));
    }
  }

  private static ProxyReport parseReport(Caller caller, byte[] bytes) {
    if (bytes.length > ProxyReport.MAX_BYTES) {
      throw new RequestException(
          "the report has " + bytes.length + " bytes; the limit is " + ProxyReport.MAX_BYTES);
    }
    String sender = caller.principal().getName();
    UnaryOperator<String> selectUser = user -> caller.principal().canActAsProxy() ? user : sender;
    try {
      ProxyReport report = ProxyReport.CODEC.fromBytes(bytes);
      return new ProxyReport(
          caller.host() + report.proxy(),
          sender + "/" + report.processId(),
          report.sequence(),
          report.clients().stream()
              .map(it -> it.withUser(selectUser.apply(it.client().user())))
              .toList(),
          report.slowRequests().stream()
              .map(it -> it.withUser(selectUser.apply(it.client().user())))
              .toList());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new RequestException("the report is malformed");
    }
  }

  public List<ProxyReport> listReports() {
    removeExpiredReports();
    return reports.values().stream().map(Received::report).toList();
  }

  private void removeExpiredReports() {
    long nowNanos = clockNanos.getAsLong();
    reports.values().removeIf(it -> nowNanos - it.receivedNanos() > MAX_AGE_NANOS);
  }
}
