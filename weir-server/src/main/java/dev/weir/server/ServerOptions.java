package dev.weir.server;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Settings;
import dev.weir.server.config.Configuration;
import dev.weir.server.config.ConfigurationException;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.config.DerivedOptions;
import dev.weir.server.config.HostPort;
import dev.weir.server.loop.DirectMemoryLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code weir server}. The builder throws {@link ConfigurationException} for a
 * malformed address or name.
 */
public final class ServerOptions {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  final Path dataDirectory;
  final HostPort listen;
  final List<HostPort> seeds;
  final boolean isSynthetic;
  final boolean isSupervised;
  final String name;
  private final String advertisedHost;
  private final String zone;
  private final String hostId;
  private final @Nullable Path configFile;
  private final List<String> overrides;
  private final Map<String, String> environment;

  private ServerOptions(Builder builder) {
    dataDirectory = builder.dataDirectory;
    isSupervised = builder.isSupervised;
    isSynthetic = builder.isSynthetic;
    name = builder.name;
    listen = builder.listen;
    advertisedHost = builder.advertisedHost;
    seeds = builder.seeds;
    zone = builder.zone;
    hostId = builder.hostId;
    configFile = builder.configFile;
    overrides = builder.overrides;
    environment = builder.environment;
  }

  /** {@code listen} is {@code HOST:PORT} of the client port. */
  public static Builder builder(Path dataDirectory, String name, String listen) {
    return new Builder(
        dataDirectory, checkName("--name", name), HostPort.parse("--listen", listen));
  }

  NodeDescriptor getDescriptor() {
    return new NodeDescriptor(
        new NodeId(name),
        advertisedHost,
        listen.port(),
        zone,
        new HostIdentity(hostId, readBootId()));
  }

  /** Returns an empty string on systems other than Linux. */
  private static String readBootId() {
    try {
      return Files.readAllLines(BOOT_ID_FILE).get(0);
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + BOOT_ID_FILE, e);
    }
  }

  Settings loadSettings() {
    return loadSettings(overrides);
  }

  private Settings loadSettings(List<String> assignments) {
    return Configuration.loadSettings(ServerSettings.ALL, configFile, assignments);
  }

  /** Returns credentials with which it is safe to bind {@code listenAddress}. */
  CredentialStore loadCredentials(Settings settings, InetAddress listenAddress) {
    return new CredentialStore(
        settings,
        environment,
        advertisedHost,
        credentials -> {
          if (!listenAddress.isLoopbackAddress()) {
            credentials.checkForRemoteAccess(listen);
          }
          // Before the certificate is compared with that host.
          HostPort.checkAdvertisedHost(advertisedHost);
        });
  }

  /** Throws {@link ConfigurationException} unless the node would start again after an exit. */
  void checkRestart() {
    if (!isSupervised) {
      throw new ConfigurationException(name + " does not run under `weir host run`");
    }
    loadCredentials(loadSettings(), listen.resolveListenAddress());
    DerivedOptions.readFrom(environment)
        .filter(derived -> !derived.names().contains(DerivedOptions.DIRECT_MEMORY_LIMIT))
        .ifPresent(
            derived ->
                DirectMemoryLimits.of(derived.predictSettings(overrides, this::loadSettings)));
  }

  /** Names appear in logs, replies and file contents, so they are kept to plain characters. */
  private static String checkName(String option, String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}")) {
      throw new ConfigurationException(
          "%s must be 1 to 128 letters, digits, '_', '.' or '-', starting with a letter or digit, but is '%s'"
              .formatted(option, name));
    }
    return name;
  }

  /** Collects the optional arguments. A null argument selects the default. */
  public static final class Builder {
    private final Path dataDirectory;
    private final String name;
    private final HostPort listen;
    private String advertisedHost;
    private List<HostPort> seeds = List.of();
    private boolean isSupervised;
    private boolean isSynthetic;
    private String zone = "";
    private String hostId = "";
    private @Nullable Path configFile;
    private List<String> overrides = List.of();
    private Map<String, String> environment = System.getenv();

    private Builder(Path dataDirectory, String name, HostPort listen) {
      this.dataDirectory = dataDirectory;
      this.name = name;
      this.listen = listen;
      advertisedHost = listen.host();
    }

    public Builder advertise(@Nullable String host) {
      advertisedHost = host == null ? listen.host() : HostPort.parseHost("--advertise", host);
      return this;
    }

    public Builder seeds(List<String> addresses) {
      seeds = addresses.stream().map(address -> HostPort.parse("--seeds", address)).toList();
      return this;
    }

    public Builder zone(@Nullable String zone) {
      this.zone = zone == null || zone.isEmpty() ? "" : checkName("--zone", zone);
      return this;
    }

    public Builder hostId(@Nullable String hostId) {
      this.hostId = hostId == null ? "" : checkName("--host-id", hostId);
      return this;
    }

    public Builder configFile(@Nullable Path configFile) {
      this.configFile = configFile;
      return this;
    }

    /** Each element is {@code KEY=VALUE}, and takes precedence over the config file. */
    public Builder overrides(List<String> overrides) {
      this.overrides = List.copyOf(overrides);
      return this;
    }

    public Builder environment(Map<String, String> environment) {
      this.environment = Map.copyOf(environment);
      return this;
    }

    /** Whether another process starts the node again whenever it exits. */
    public Builder supervised(boolean isSupervised) {
      this.isSupervised = isSupervised;
      return this;
    }

    /** Marks a node that shares its process with a real one, whose log level it leaves alone. */
    public Builder synthetic() {
      isSynthetic = true;
      return this;
    }

    public ServerOptions build() {
      return new ServerOptions(this);
    }
  }
}
