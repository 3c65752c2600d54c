package dev.weir.cli.proxy;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.server.config.Configuration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a process that serves its own clients from a cluster. */
public final class UpstreamOptions {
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
          "Serve only this user, whose password this process then has. Default: WEIR_USER, or all users.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The cluster's client password, or that of --user, which this process also requires of its clients. Default: WEIR_PASSWORD.")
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
      description = "A setting, such as auth.*, tls.* or log.level. Overrides --config.")
  List<String> overrides = new ArrayList<>();

  public Settings loadSettings(List<Setting<?>> knownSettings) {
    List<String> assignments = new ArrayList<>(overrides);
    if (passwordFile != null) {
      assignments.add(Configuration.CLIENT_PASSWORD_FILE.name() + "=" + passwordFile);
    }
    return Configuration.loadSettings(knownSettings, configFile, assignments);
  }

  /** The process refuses to start if the sources of the password disagree. */
  public WeirClientBuilder createClientBuilder(Settings settings, Map<String, String> environment) {
    String setting = settings.get(Configuration.CLIENT_PASSWORD);
    String password = setting.isEmpty() ? environment.getOrDefault("WEIR_PASSWORD", "") : setting;
    String file = settings.get(Configuration.CLIENT_PASSWORD_FILE);
    return WeirClient.builder()
        .seeds(seeds)
        .user(user)
        .password(password.isEmpty() ? null : password)
        .passwordFile(file.isEmpty() ? null : Path.of(file))
        .trustFile(trustFile);
  }
}
