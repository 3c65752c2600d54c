package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS for all three ports, or for none. Thread-safe. */
public final class Tls {
  static final Setting<String> CERTIFICATE_FILE = Setting.ofString("tls.certificate_file", "");
  static final Setting<String> KEY_FILE = Setting.ofString("tls.key_file", "");
  static final Setting<String> TRUST_FILE = Setting.ofString("tls.trust_file", "");
  static final List<Setting<?>> SETTINGS = List.of(CERTIFICATE_FILE, KEY_FILE, TRUST_FILE);

  private final @Nullable SslContext serverContext;
  private final @Nullable SslContext clientContext;
  private final Executor handshakeExecutor;

  /**
   * Reads the PEM files.
   *
   * @param handshakeExecutor runs signatures and certificate checks, which take milliseconds
   */
  public Tls(Settings settings, Executor handshakeExecutor) {
    this.handshakeExecutor = handshakeExecutor;
    String certificateFile = settings.get(CERTIFICATE_FILE);
    String keyFile = settings.get(KEY_FILE);
    String trustFile = settings.get(TRUST_FILE);
    if (certificateFile.isEmpty() && keyFile.isEmpty() && trustFile.isEmpty()) {
      serverContext = null;
      clientContext = null;
      return;
    }
    if (certificateFile.isEmpty() || keyFile.isEmpty()) {
      throw new ConfigurationException(
          "TLS needs both " + CERTIFICATE_FILE.name() + " and " + KEY_FILE.name());
    }
    try {
      serverContext =
          SslContextBuilder.forServer(new File(certificateFile), new File(keyFile)).build();
      clientContext =
          SslContextBuilder.forClient()
              .trustManager(new File(trustFile.isEmpty() ? certificateFile : trustFile))
              .endpointIdentificationAlgorithm("HTTPS")
              .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot load the TLS files: " + e.getMessage() + " (" + e.getCause() + ")", e);
    }
  }

  private Tls(Tls source, Executor handshakeExecutor) {
    serverContext = source.serverContext;
    clientContext = source.clientContext;
    this.handshakeExecutor = handshakeExecutor;
  }

  /** Returns the same certificates, for a port whose handshakes must not delay those of others. */
  public Tls withHandshakeExecutor(Executor executor) {
    return new Tls(this, executor);
  }

  public static boolean isEnabled(Settings settings) {
    return !settings.get(CERTIFICATE_FILE).isEmpty();
  }

  public void addServerHandler(Channel channel) {
    if (serverContext != null) {
      channel.pipeline().addFirst(serverContext.newHandler(channel.alloc(), handshakeExecutor));
    }
  }

  /** The peer's certificate must name the host of {@code address}. */
  public void addClientHandler(Channel channel, HostPort address) {
    if (clientContext != null) {
      channel
          .pipeline()
          .addFirst(
              clientContext.newHandler(
                  channel.alloc(), address.host(), address.getPeerPort(), handshakeExecutor));
    }
  }
}
