package dev.weir.client;

import dev.weir.protocol.credential.PasswordFile;
import dev.weir.protocol.credential.PemFile;
import dev.weir.protocol.credential.ReloadableValue;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current password and trusted certificates. Its own thread reloads them. Thread-safe. */
final class ClientCredentials implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientCredentials.class);

  private final List<ReloadableValue<?>> values = new ArrayList<>();
  private final @Nullable String user;
  private final @Nullable String fixedPassword;
  private final @Nullable Supplier<String> filePassword;
  private final @Nullable Supplier<SslContext> sslContext;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("weir-client-credentials", true));

  ClientCredentials(
      @Nullable String user,
      @Nullable String password,
      @Nullable Path passwordFile,
      @Nullable Path trustFile) {
    this.user = user;
    fixedPassword = password;
    filePassword =
        passwordFile == null
            ? null
            : addValue(
                new ReloadableValue<>(
                    List.of(passwordFile),
                    () -> PasswordFile.readFirstPassword(passwordFile),
                    PasswordFile::checkNotTruncated));
    sslContext =
        trustFile == null
            ? null
            : addValue(
                new ReloadableValue<>(List.of(trustFile), () -> createSslContext(trustFile)));
  }

  private <T> Supplier<T> addValue(ReloadableValue<T> value) {
    values.add(value);
    return value;
  }

  private static SslContext createSslContext(Path trustFile) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(PemFile.readCertificates(trustFile))
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException failure) {
      throw new IllegalArgumentException("cannot use trustFile=" + trustFile, failure);
    }
  }

  void startReloading() {
    if (!values.isEmpty()) {
      executor.scheduleWithFixedDelay(
          this::pollFiles,
          ReloadableValue.POLL_INTERVAL_MS,
          ReloadableValue.POLL_INTERVAL_MS,
          TimeUnit.MILLISECONDS);
    }
  }

  void pollFiles() {
    values.forEach(value -> value.pollFiles(LOGGER::info, LOGGER::warn));
  }

  @Nullable String getUser() {
    return user;
  }

  @Nullable String getPassword() {
    return filePassword == null ? fixedPassword : filePassword.get();
  }

  @Nullable SslContext getSslContext() {
    return sslContext == null ? null : sslContext.get();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
