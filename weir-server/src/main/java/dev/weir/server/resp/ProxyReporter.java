package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.runtime.EventLoop;
import dev.weir.server.load.ProxyReport;
import dev.weir.server.load.RequestLog;
import java.util.List;
import java.util.UUID;

/** Sends a proxy's load to the cluster, where {@code weir clients} finds it. Event loop only. */
public final class ProxyReporter {
  private final EventLoop loop;
  private final Upstream upstream;
  private final RequestLog log;
  private final int port;
  private final String processId = UUID.randomUUID().toString();
  private long sequence;

  public ProxyReporter(EventLoop loop, Upstream upstream, RequestLog log, int port) {
    this.loop = loop;
    this.upstream = upstream;
    this.log = log;
    this.port = port;
  }

  public void start() {
    loop.scheduleRepeating(ProxyReport.INTERVAL_MS, this::sendReport);
  }

  /** The next report replaces one that fails. */
  private void sendReport() {
    ProxyReport report = ProxyReport.createReport(port, processId, sequence++, log);
    if (!report.clients().isEmpty() || !report.slowRequests().isEmpty()) {
      upstream.forwardQuery(
          null,
          List.of("KV.PROXYREPORT".getBytes(US_ASCII), ProxyReport.CODEC.toBytes(report)),
          loop.getNanos(),
          new FutureCallback<>());
    }
  }
}
