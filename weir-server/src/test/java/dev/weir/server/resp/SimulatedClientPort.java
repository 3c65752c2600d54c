package dev.weir.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.Node;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.TestSupport;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.UserDirectory;
import dev.weir.server.config.Credentials;
import dev.weir.server.data.DataService;
import dev.weir.server.health.ReadinessMonitor;
import dev.weir.server.load.ProxyReports;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.sim.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs real RESP connections on node 0 of a simulated cluster, so that no deadline depends on the
 * speed of the host. Simulated time advances only while a client waits for a reply.
 */
public final class SimulatedClientPort implements AutoCloseable {
  private static final Duration STEP = Duration.ofMillis(5);

  /** Flushes the replies. Every timer and deadline uses the simulated loop. */
  private final NettyEventLoop outputLoop = new NettyEventLoop("test", Settings.DEFAULTS);

  private final List<ClientConnection> connections = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final ConnectionResources resources;

  public SimulatedClientPort(SimulatedCluster cluster) {
    this.cluster = cluster;
    Node node = cluster.getHost(0).getNode();
    loop = cluster.getHost(0).getLoop();
    NodeId selfId = cluster.getHost(0).getId();
    var service =
        new DataService(
            outputLoop,
            node.getCoordinator(),
            node.getDirect(),
            node.getRanges(),
            node.getChanges());
    var clusterCommands =
        new NodeClusterCommands(
            selfId,
            node.getTopology(),
            new ReadinessMonitor(
                node, service::isDraining, () -> false, id -> !cluster.getHost(id).isRunning()),
            loop,
            false);
    var data = new DataCommands(loop, service);
    var valueBudget = new ValueBudget(1 << 30);
    resources =
        new ConnectionResources(
            outputLoop,
            new InputScheduler(loop::getNanos, loop, 64 << 20),
            new RequestBudget(64 << 20, valueBudget),
            new ReplyBudget(192 << 20, 100, new DirectMemoryLimits(1 << 30), valueBudget),
            new CommandDispatcher(
                data,
                new NodeCommands(
                    loop,
                    service,
                    data,
                    clusterCommands,
                    new UserDirectory(),
                    new ProxyReports(loop::getNanos)),
                new SessionCommands(
                    new Authenticator(() -> Credentials.UNSET),
                    new ClientAdministration(List.of())),
                clusterCommands,
                null,
                new RequestLog(loop, node.getContext().settings())),
            new DeadlinePolicy(
                MILLISECONDS.toNanos(node.getContext().settings().get(Coordinator.TIMEOUT_MS))),
            new WriteWindows(
                service::getAdmissionLimit,
                node.getContext().settings().get(Coordinator.MAX_WRITE_BYTES),
                loop.getNanos()),
            service::hasReadBacklog);
    loop.scheduleRepeating(
        RespServer.TICK_MS, () -> resources.runTick(connections, loop.getNanos(), Long.MAX_VALUE));
  }

  /** Returns a socket whose streams lead to a new connection. It uses no network. */
  public Socket openSocket(ChannelHandler... precedingHandlers) {
    var channel = new EmbeddedChannel(precedingHandlers);
    var connection = new ClientConnection(resources, channel, connections.size());
    connections.add(connection);
    channel.pipeline().addLast(connection);
    return new Socket() {
      @Override
      public OutputStream getOutputStream() {
        return new ByteArrayOutputStream() {
          @Override
          public void write(byte[] bytes) {
            TestSupport.runOnLoop(
                outputLoop, () -> channel.writeInbound(Unpooled.copiedBuffer(bytes)));
          }
        };
      }

      @Override
      public synchronized void close() {
        TestSupport.runOnLoop(outputLoop, channel::close);
      }

      @Override
      public void shutdownOutput() {
        TestSupport.runOnLoop(
            outputLoop,
            () -> channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE));
      }

      @Override
      public InputStream getInputStream() {
        return new InputStream() {
          @Override
          public int read() {
            throw new UnsupportedOperationException();
          }

          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            return length == 0
                ? 0
                : readOutput(channel, Unpooled.wrappedBuffer(bytes, offset, length).clear());
          }
        };
      }
    };
  }

  long getRequestBytes() {
    return resources.requestBudget().getUsedBytes();
  }

  long getReplyBytes() {
    return resources.replyBudget().getUsedBytes();
  }

  public void runFor(Duration duration) {
    TestSupport.runOnLoop(outputLoop, () -> cluster.runFor(duration));
  }

  private int readOutput(EmbeddedChannel channel, ByteBuf target) throws IOException {
    for (long count = SimulatedCluster.REQUEST_TIMEOUT.dividedBy(STEP); count > 0; count--) {
      TestSupport.runOnLoop(
          outputLoop,
          () -> {
            if (channel.outboundMessages().peek() instanceof ByteBuf bytes) {
              bytes.readBytes(target, Math.min(bytes.readableBytes(), target.writableBytes()));
              if (!bytes.isReadable()) {
                channel.<ByteBuf>readOutbound().release();
              }
            } else {
              cluster.runFor(STEP);
            }
          });
      if (target.isReadable()) {
        return target.readableBytes();
      }
      if (!channel.isOpen() && channel.outboundMessages().isEmpty()) {
        return -1;
      }
    }
    throw new SocketTimeoutException("no reply within " + SimulatedCluster.REQUEST_TIMEOUT);
  }

  @Override
  public void close() {
    outputLoop.close();
  }
}
