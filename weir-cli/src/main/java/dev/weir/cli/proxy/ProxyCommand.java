package dev.weir.cli.proxy;

import dev.weir.client.WeirClientBuilder;
import dev.weir.core.runtime.Settings;
import dev.weir.server.ProxyServer;
import dev.weir.server.config.HostPort;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir proxy}. */
@Command(
    name = "proxy",
    sortOptions = false,
    description = "Give Redis clients the Java client's routing, hedging and failover.")
public final class ProxyCommand implements Callable<Integer> {
  /** The client's pending requests take at most this fraction of the heap. */
  private static final int PENDING_BYTES_DIVISOR = 8;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7379",
      paramLabel = "HOST:PORT",
      description = "The address for clients. Default: ${DEFAULT-VALUE}.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host that cluster-mode clients connect to. Default: the --listen host.")
  @Nullable String advertise;

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "Serve /metrics over HTTP at this address.")
  @Nullable String metricsListen;

  @Mixin UpstreamOptions upstream = new UpstreamOptions();

  @Override
  public Integer call() {
    return ProxyServer.run(createOptions(System.getenv()));
  }

  ProxyServer.Options createOptions(Map<String, String> environment) {
    HostPort address = HostPort.parse("--listen", listen);
    Settings settings = upstream.loadSettings(ProxyServer.SETTINGS);
    Duration timeout = Duration.ofMillis(settings.get(ProxyServer.TIMEOUT_MS));
    WeirClientBuilder builder =
        upstream
            .createClientBuilder(settings, environment)
            .eventLoopThreadCount(1)
            .maxPendingBytes(Runtime.getRuntime().maxMemory() / PENDING_BYTES_DIVISOR)
            .timeout(timeout);
    return new ProxyServer.Options(
        address,
        advertise == null ? address.host() : HostPort.parseHost("--advertise", advertise),
        settings,
        environment,
        metricsListen == null ? null : HostPort.parse("--metrics-listen", metricsListen),
        (loop, budget) -> ClientUpstream.start(loop, budget, builder.build(), timeout));
  }
}
