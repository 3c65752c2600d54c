package dev.weir.server.http;

import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.loop.DescriptorLimits;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The connections of the HTTP port. Thread ownership: the HTTP thread only. */
public final class HttpServer {
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt("http.max_connections", 512, 1, 100_000);
  public static final List<Setting<?>> SETTINGS = List.of(MAX_CONNECTIONS);

  private final HttpResources resources;

  public HttpServer(
      Settings settings,
      Router router,
      RequestGuard guard,
      EventLoop nodeLoop,
      Executor serializer,
      ValueBudget valueBudget) {
    long heapBytes = ProcessShare.getHeapBytes();
    var descriptors = DescriptorLimits.ofProcess();
    var slots =
        new ConnectionSlots(
            descriptors.getHttpConnectionCount(settings, MAX_CONNECTIONS),
            descriptors.getReserveCount(),
            heapBytes / 12 / HttpConnection.HEAD_COPY_COUNT);
    resources =
        new HttpResources(
            router,
            guard,
            nodeLoop,
            serializer,
            slots,
            new BodyBudget(heapBytes / 16, valueBudget, ValueBudget.Use.REQUEST),
            new BodyBudget(heapBytes / 8, valueBudget, ValueBudget.Use.RESULT),
            new BodyBudget(heapBytes / 8, valueBudget, ValueBudget.Use.REQUEST),
            TimeUnit.MILLISECONDS.toNanos(settings.get(Coordinator.TIMEOUT_MS)));
  }

  /** Takes over a socket accepted on the HTTP port. */
  public void acceptChannel(Channel channel) {
    HttpConnection.addHandlers(channel, resources);
  }
}
