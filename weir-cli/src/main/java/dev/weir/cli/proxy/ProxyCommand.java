package dev.weir.cli.proxy;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.core.runtime.Settings;
import dev.weir.server.ProxyServer;
import dev.weir.server.config.Configuration;
import dev.weir.server.config.HostPort;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
      names = "--host",
      defaultValue = "127.0.0.1:7400",
      paramLabel = "HOST:PORT,...",
      description = "Client addresses of some nodes. Default: ${DEFAULT-VALUE}.")
  String seeds;

  @Option(
      names = "--user",
      defaultValue = "${env:WEIR_USER}",
      paramLabel = "NAME",
      description =
          "Serve only this user, whose password the proxy then has. Default: WEIR_USER, or all users.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The cluster's client password, or that of --user, which the proxy also requires of its clients. Default: WEIR_PASSWORD.")
  @Nullable Path passwordFile;

  @Option(
      names = "--trust-file",
      defaultValue = "${env:WEIR_TRUST_FILE}",
      paramLabel = "FILE",
      description =
          "PEM certificates to trust; turns TLS to the nodes on. Default: WEIR_TRUST_FILE.")
  @Nullable Path trustFile;

  @Option(names = "--config", paramLabel = "FILE", description = "A file of KEY=VALUE settings.")
  @Nullable Path configFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "A setting: auth.*, tls.*, client.*, log.level or proxy.timeout_ms. Overrides --config.")
  List<String> overrides = new ArrayList<>();

  @Override
  public Integer call() {
    return ProxyServer.run(createOptions(System.getenv()));
  }

  ProxyServer.Options createOptions(Map<String, String> environment) {
    HostPort address = HostPort.parse("--listen", listen);
    List<String> assignments = new ArrayList<>(overrides);
    if (passwordFile != null) {
      assignments.add(Configuration.CLIENT_PASSWORD_FILE.name() + "=" + passwordFile);
    }
    Settings settings = Configuration.loadSettings(ProxyServer.SETTINGS, configFile, assignments);
    Duration timeout = Duration.ofMillis(settings.get(ProxyServer.TIMEOUT_MS));
    WeirClientBuilder builder = createClientBuilder(settings, environment).timeout(timeout);
    return new ProxyServer.Options(
        address,
        advertise == null ? address.host() : HostPort.parseHost("--advertise", advertise),
        settings,
        environment,
        (loop, budget) -> ClientUpstream.start(loop, budget, builder.build(), timeout));
  }

  /** The proxy refuses to start if the sources of the password disagree. */
  private WeirClientBuilder createClientBuilder(
      Settings settings, Map<String, String> environment) {
    String setting = settings.get(Configuration.CLIENT_PASSWORD);
    String password = setting.isEmpty() ? environment.getOrDefault("WEIR_PASSWORD", "") : setting;
    String file = settings.get(Configuration.CLIENT_PASSWORD_FILE);
    return WeirClient.builder()
        .seeds(seeds)
        .user(user)
        .password(password.isEmpty() ? null : password)
        .passwordFile(file.isEmpty() ? null : Path.of(file))
        .trustFile(trustFile)
        .eventLoopThreadCount(1)
        .maxPendingBytes(Runtime.getRuntime().maxMemory() / PENDING_BYTES_DIVISOR);
  }
}
