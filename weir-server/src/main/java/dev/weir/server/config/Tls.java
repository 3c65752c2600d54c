package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds TLS with the current certificates to new connections, if it is enabled. Thread-safe. */
public final class Tls {
  static final Setting<String> CERTIFICATE_FILE = Setting.ofString("tls.certificate_file", "");
  static final Setting<String> KEY_FILE = Setting.ofString("tls.key_file", "");
  static final Setting<String> TRUST_FILE = Setting.ofString("tls.trust_file", "");
  static final List<Setting<String>> SETTINGS = List.of(CERTIFICATE_FILE, KEY_FILE, TRUST_FILE);

  public static final Tls DISABLED = new Tls(null, Runnable::run);

  private final @Nullable Supplier<TlsContexts> contexts;
  private final Executor handshakeExecutor;

  Tls(@Nullable Supplier<TlsContexts> contexts, Executor handshakeExecutor) {
    this.contexts = contexts;
    this.handshakeExecutor = handshakeExecutor;
  }

  public static boolean isEnabled(Settings settings) {
    return !settings.get(CERTIFICATE_FILE).isEmpty();
  }

  public void addServerHandler(Channel channel) {
    if (contexts != null) {
      channel
          .pipeline()
          .addFirst(contexts.get().server().newHandler(channel.alloc(), handshakeExecutor));
    }
  }

  /** The peer's certificate must name the host of {@code address}. */
  public void addClientHandler(Channel channel, HostPort address) {
    if (contexts != null) {
      channel
          .pipeline()
          .addFirst(
              contexts
                  .get()
                  .client()
                  .newHandler(
                      channel.alloc(), address.host(), address.getPeerPort(), handshakeExecutor));
    }
  }
}
