package dev.weir.server.http;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import io.netty.channel.Channel;
import java.util.List;

/** The connections of the HTTP port. Thread ownership: the HTTP thread only. */
public final class HttpServer {
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt("http.max_connections", 512, 1, 100_000);
  public static final List<Setting<?>> SETTINGS = List.of(MAX_CONNECTIONS);

  private final Router router;
  private final RequestGuard guard;
  private final EventLoop nodeLoop;
  private final int maxConnectionCount;
  private final BodyBudget budget = new BodyBudget(Runtime.getRuntime().maxMemory() / 8);
  private int connectionCount;

  public HttpServer(Settings settings, Router router, RequestGuard guard, EventLoop nodeLoop) {
    this.router = router;
    this.guard = guard;
    this.nodeLoop = nodeLoop;
    maxConnectionCount = settings.get(MAX_CONNECTIONS);
  }

  /** Takes over a socket accepted on the HTTP port. */
  public void acceptChannel(Channel channel) {
    if (connectionCount >= maxConnectionCount) {
      channel.close();
      return;
    }
    connectionCount++;
    channel.closeFuture().addListener(closed -> connectionCount--);
    HttpConnection.addHandlers(channel.pipeline(), router, guard, nodeLoop, budget);
  }
}
