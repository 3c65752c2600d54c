package dev.weir.server.resp;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Tls;
import dev.weir.server.data.DataBackend;
import dev.weir.server.data.DataService;
import dev.weir.server.health.HealthSource;
import dev.weir.server.load.ProxyReports;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.DescriptorLimits;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.EvictingChannelSet;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.util.internal.PlatformDependent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The connections of the client port. Thread ownership: the event loop only. */
public final class RespServer {
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt("client.max_connections", 10_000, 1, 1_000_000);
  static final Setting<Long> MAX_REPLY_BYTES =
      Setting.ofLong("client.max_reply_bytes", 192 << 20, 1 << 20, Long.MAX_VALUE / 2);
  static final Setting<Long> OUTPUT_TIMEOUT_MS =
      Setting.ofLong("client.output_timeout_ms", 30_000, 100, 3_600_000);
  public static final List<Setting<?>> SETTINGS =
      List.of(MAX_CONNECTIONS, MAX_REPLY_BYTES, OUTPUT_TIMEOUT_MS, RequestLog.THRESHOLD_MS);

  static final long TICK_MS = 100;
  private static final long DRAIN_POLL_MS = 10;

  public record Status(
      int connectionCount,
      long bufferedRequestBytes,
      long bufferedReplyBytes,
      long refusedConnectionCount,
      long shedRequestCount) {}

  /** What the port needs on both a node and a proxy. {@code worker} runs blocking tasks. */
  public record Context(
      NodeDescriptor self,
      Settings settings,
      Authenticator authenticator,
      NettyEventLoop loop,
      ValueBudget valueBudget,
      Executor worker,
      RequestLog requestLog) {}

  private record Commands(DataCommands data, EndpointCommands endpoint, ClusterCommands cluster) {}

  private final NettyEventLoop loop;
  private final ConnectionResources resources;

  /** Beyond the limit: they receive their refusal, or have yet to show that they may write. */
  private final EvictingChannelSet excessChannels;

  private final InputScheduler scheduler;
  private final ReplyBudget budget;
  private final int maxConnectionCount;
  private final long outputTimeoutNanos;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final ConnectionLimit connectionLimit;
  private long lastConnectionId;
  private long refusedConnectionCount;

  public static RespServer createForNode(
      Context context,
      DataService service,
      Topology topology,
      HealthSource health,
      ProxyReports proxyReports) {
    Settings settings = context.settings();
    var data = new DataCommands(context.loop(), service);
    var cluster =
        new NodeClusterCommands(
            context.self().id(), topology, health, context.loop(), Tls.isEnabled(settings));
    return new RespServer(
        context,
        service,
        new Commands(
            data,
            new NodeCommands(
                context.loop(),
                service,
                data,
                cluster,
                context.authenticator().getUsers(),
                proxyReports),
            cluster),
        DirectMemoryLimits.of(settings),
        settings.get(Coordinator.MAX_WRITE_BYTES),
        settings.get(Coordinator.TIMEOUT_MS));
  }

  public static RespServer createForProxy(Context context, Upstream upstream, long timeoutMs) {
    var data = new DataCommands(context.loop(), upstream, new WriterQueues(context.loop()));
    var cluster =
        new ProxyClusterCommands(
            context.self(), upstream, context.loop(), Tls.isEnabled(context.settings()));
    return new RespServer(
        context,
        upstream,
        new Commands(data, new ProxyCommands(context.loop(), upstream, data), cluster),
        new DirectMemoryLimits(PlatformDependent.maxDirectMemory()),
        (long) upstream.getAdmissionLimit() * WriteWindows.BYTES_PER_WEIGHT,
        timeoutMs);
  }

  private RespServer(
      Context context,
      DataBackend backend,
      Commands commands,
      DirectMemoryLimits limits,
      long maxWriteBytes,
      long timeoutMs) {
    loop = context.loop();
    Settings settings = context.settings();
    ValueBudget valueBudget = context.valueBudget();
    scheduler =
        new InputScheduler(loop::getNanos, loop::executeAfterNextRead, limits.getInputBytes());
    var descriptors = DescriptorLimits.ofProcess();
    maxConnectionCount = descriptors.getClientConnectionCount(settings, MAX_CONNECTIONS);
    connectionLimit = new ConnectionLimit(maxConnectionCount, loop::getNanos);
    excessChannels = new EvictingChannelSet(descriptors.getReserveCount());
    budget =
        new ReplyBudget(settings.get(MAX_REPLY_BYTES), maxConnectionCount, limits, valueBudget);
    outputTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.get(OUTPUT_TIMEOUT_MS));
    var deadlines = new DeadlinePolicy(TimeUnit.MILLISECONDS.toNanos(timeoutMs));
    var dispatcher =
        new CommandDispatcher(
            commands.data(),
            commands.endpoint(),
            new SessionCommands(context.authenticator(), new ClientAdministration(connections)),
            commands.cluster(),
            new InfoCommand(
                context.self(), loop, commands.cluster(), context.worker(), connections::size),
            context.requestLog());
    var requestBudget = new RequestBudget(ProcessShare.getHeapBytes() / 8, valueBudget);
    resources =
        new ConnectionResources(
            loop,
            scheduler,
            requestBudget,
            budget,
            dispatcher,
            deadlines,
            new WriteWindows(backend::getAdmissionLimit, maxWriteBytes, loop.getNanos()),
            backend::hasReadBacklog);
    loop.scheduleRepeating(TICK_MS, this::runTick);
  }

  /** Takes over a socket accepted on the client port. */
  public void acceptChannel(Channel channel) {
    if (!connectionLimit.hasCapacityForWriter()) {
      refuseChannel(channel);
      return;
    }
    var connection = new ClientConnection(resources, channel, ++lastConnectionId);
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.remove(connection);
              connectionLimit.removeConnection(connection);
            });
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.pipeline().addLast(connection);
    if (!connectionLimit.tryAdmit(connection)) {
      excessChannels.addChannel(channel);
      connection.runAfterAuthentication(() -> admitOrRefuse(connection, channel));
    }
  }

  private void admitOrRefuse(ClientConnection connection, Channel channel) {
    if (channel.isOpen() && connectionLimit.tryAdmit(connection)) {
      excessChannels.removeChannel(channel);
    } else {
      refusedConnectionCount++;
      Session session = connection.getSession();
      session.replies.refuseCommands(describeConnectionLimit(), 1, loop.getNanos());
      session.isClosing = true;
    }
  }

  private ReplyWriter describeConnectionLimit() {
    return ReplyWriter.ofError(
        ErrorCode.OVERLOADED, MAX_CONNECTIONS.name() + "=" + maxConnectionCount + " is reached");
  }

  private void refuseChannel(Channel channel) {
    refusedConnectionCount++;
    // With TLS, the reply waits for a handshake that the client may never finish.
    excessChannels.addChannel(channel);
    ByteBuf reply = channel.alloc().buffer();
    describeConnectionLimit().writeTo(reply, RespVersion.RESP2);
    channel.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
  }

  private void runTick() {
    resources.runTick(List.copyOf(connections), loop.getNanos(), outputTimeoutNanos);
  }

  /** Sends the notices that are due without waiting for a tick, which a drain may not reach. */
  public void updateRoutingNotices() {
    resources.updateRoutingNotices(List.copyOf(connections));
  }

  /** Completes when every command is answered and {@code isBackendIdle}, or at the deadline. */
  public CompletableFuture<Void> awaitIdle(BooleanSupplier isBackendIdle, long deadlineNanos) {
    boolean isFinished =
        (isBackendIdle.getAsBoolean() && connections.stream().allMatch(ClientConnection::isIdle))
            || loop.getNanos() - deadlineNanos > 0;
    // One more delay lets the last replies reach their sockets.
    CompletableFuture<Void> delay = loop.delayMillis(DRAIN_POLL_MS);
    return isFinished
        ? delay
        : delay.thenCompose(unused -> awaitIdle(isBackendIdle, deadlineNanos));
  }

  public Status getStatus() {
    return new Status(
        connections.size(),
        resources.requestBudget().getUsedBytes(),
        budget.getUsedBytes(),
        refusedConnectionCount,
        scheduler.getShedRequestCount());
  }
}
