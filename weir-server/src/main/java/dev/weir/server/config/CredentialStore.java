package dev.weir.server.config;

import dev.weir.core.admin.CredentialStatus;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.credential.PasswordFile;
import dev.weir.protocol.credential.ReloadableValue;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's current secrets and TLS contexts. The two are reloaded independently, with the checks
 * that apply at start. Thread-safe; only the constructor and the reload thread read files.
 */
public final class CredentialStore {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialStore.class);

  private final ReloadableValue<Credentials> credentials;
  private final @Nullable ReloadableValue<TlsContexts> tlsContexts;

  /**
   * Reads the files, or throws {@link ConfigurationException}.
   *
   * @param validator throws that exception to refuse a set of secrets
   */
  public CredentialStore(
      Settings settings,
      Map<String, String> environment,
      String advertisedHost,
      Consumer<Credentials> validator) {
    try {
      credentials =
          new ReloadableValue<>(
              SecretSource.listFiles(settings),
              () -> {
                Credentials loaded = Credentials.read(settings, environment);
                validator.accept(loaded);
                return loaded;
              },
              PasswordFile::checkNotTruncated);
      tlsContexts = loadTlsContexts(settings, advertisedHost);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()), e);
    }
  }

  /** For a process that is no node. Beyond loopback, it needs the client password. */
  public static CredentialStore loadForClients(
      Settings settings, Map<String, String> environment, HostPort listen, String advertisedHost) {
    boolean isLoopback = listen.resolveListenAddress().isLoopbackAddress();
    return new CredentialStore(
        settings,
        environment,
        advertisedHost,
        credentials -> {
          if (!isLoopback) {
            credentials.checkForRemoteClients(listen);
          }
          HostPort.checkAdvertisedHost(advertisedHost);
        });
  }

  private static @Nullable ReloadableValue<TlsContexts> loadTlsContexts(
      Settings settings, String advertisedHost) {
    if (Tls.SETTINGS.stream().noneMatch(setting -> settings.isOverridden(setting.name()))) {
      return null;
    }
    if (!Tls.isEnabled(settings) || settings.get(Tls.KEY_FILE).isEmpty()) {
      throw new ConfigurationException(
          "TLS needs both " + Tls.CERTIFICATE_FILE.name() + " and " + Tls.KEY_FILE.name());
    }
    Path certificateFile = Path.of(settings.get(Tls.CERTIFICATE_FILE));
    Path keyFile = Path.of(settings.get(Tls.KEY_FILE));
    String trustPath = settings.get(Tls.TRUST_FILE);
    Path trustFile = trustPath.isEmpty() ? certificateFile : Path.of(trustPath);
    return new ReloadableValue<>(
        Stream.of(certificateFile, keyFile, trustFile).distinct().toList(),
        () -> TlsContexts.loadFiles(certificateFile, keyFile, trustFile, advertisedHost));
  }

  /** Starts a thread that follows the files, until the result is closed. */
  public AutoCloseable startReloading(String threadName) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(threadName, true));
    executor.scheduleWithFixedDelay(
        this::pollFiles,
        ReloadableValue.POLL_INTERVAL_MS,
        ReloadableValue.POLL_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
    return executor::shutdown;
  }

  void pollFiles() {
    streamValues().forEach(value -> value.pollFiles(LOG::info, LOG::error));
  }

  private Stream<ReloadableValue<?>> streamValues() {
    return tlsContexts == null ? Stream.of(credentials) : Stream.of(credentials, tlsContexts);
  }

  public Credentials getCredentials() {
    return credentials.get();
  }

  public Secret getPeerSecret() {
    return credentials.get().peerSecret();
  }

  /** {@code scheduler} runs signatures and certificate checks, which take milliseconds. */
  public Tls createTls(HandshakeScheduler scheduler) {
    return new Tls(tlsContexts, scheduler);
  }

  public CredentialStatus getStatus() {
    List<String> errors =
        streamValues().map(ReloadableValue::getError).filter(Objects::nonNull).toList();
    if (tlsContexts == null) {
      return new CredentialStatus(null, errors);
    }
    X509Certificate certificate = tlsContexts.get().firstToExpire();
    long expiryMs = certificate.getNotAfter().toInstant().toEpochMilli();
    return new CredentialStatus(
        new CredentialStatus.Certificate(
            expiryMs,
            expiryMs - certificate.getNotBefore().toInstant().toEpochMilli(),
            expiryMs - System.currentTimeMillis()),
        errors);
  }
}
