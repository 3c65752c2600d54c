package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds TLS with the current certificates to new connections, if it is enabled. Thread-safe. */
public final class Tls {
  static final Setting<String> CERTIFICATE_FILE = Setting.ofString("tls.certificate_file", "");
  static final Setting<String> KEY_FILE = Setting.ofString("tls.key_file", "");
  static final Setting<String> TRUST_FILE = Setting.ofString("tls.trust_file", "");
  static final List<Setting<String>> SETTINGS = List.of(CERTIFICATE_FILE, KEY_FILE, TRUST_FILE);

  public static final Tls DISABLED = new Tls(null, null);

  private final @Nullable Supplier<TlsContexts> contexts;
  private final @Nullable HandshakeScheduler scheduler;

  Tls(@Nullable Supplier<TlsContexts> contexts, @Nullable HandshakeScheduler scheduler) {
    this.contexts = contexts;
    this.scheduler = scheduler;
  }

  public static boolean isEnabled(Settings settings) {
    return !settings.get(CERTIFICATE_FILE).isEmpty();
  }

  public void addServerHandler(Channel channel) {
    if (contexts != null) {
      addHandler(
          channel, contexts.get().server().newHandler(channel.alloc(), createExecutor(channel)));
      channel.pipeline().addFirst(new TlsAlertInterceptor());
    }
  }

  /** The peer's certificate must name the host of {@code address}. */
  public void addClientHandler(Channel channel, HostPort address) {
    if (contexts != null) {
      addHandler(
          channel,
          contexts
              .get()
              .client()
              .newHandler(
                  channel.alloc(), address.host(), address.getPeerPort(), createExecutor(channel)));
    }
  }

  private static void addHandler(Channel channel, SslHandler handler) {
    channel.pipeline().addFirst(handler, new TlsFailureRedactor());
  }

  private Executor createExecutor(Channel channel) {
    return Objects.requireNonNull(scheduler).createExecutor(channel, () -> isEstablished(channel));
  }

  private static boolean isEstablished(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return handler == null || handler.handshakeFuture().isDone();
  }
}
