package dev.weir.server;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Bounds;
import dev.weir.server.auth.AuditLog;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Configuration;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.config.HandshakeScheduler;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Tls;
import dev.weir.server.http.Access;
import dev.weir.server.http.HttpServer;
import dev.weir.server.http.RequestGuard;
import dev.weir.server.http.Route;
import dev.weir.server.http.Router;
import dev.weir.server.load.RequestLog;
import dev.weir.server.logging.LogConfigurator;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.loop.StaleInputGuard;
import dev.weir.server.metrics.PortMetrics;
import dev.weir.server.metrics.ProxyMetricsRoute;
import dev.weir.server.resp.ProxyReporter;
import dev.weir.server.resp.RespServer;
import dev.weir.server.resp.Upstream;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's client port in front of an {@link Upstream}. Its methods block, and accept any thread.
 */
public final class ProxyServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyServer.class);

  /** The default is the Java client's, which leaves time for a retry after a node's timeout. */
  public static final Setting<Long> TIMEOUT_MS =
      Setting.ofLong("proxy.timeout_ms", 1_900, 100, 60_000);

  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              Configuration.SETTINGS,
              RespServer.SETTINGS,
              List.<Setting<?>>of(TIMEOUT_MS, ServerSettings.LOG_LEVEL))
          .flatMap(List::stream)
          .toList();

  /** {@code connector} blocks until it has reached the cluster. */
  public record Options(
      HostPort listen,
      String advertisedHost,
      Settings settings,
      Map<String, String> environment,
      @Nullable HostPort metricsListen,
      BiFunction<EventLoop, ValueBudget, Upstream> connector) {}

  private final Deque<AutoCloseable> resources;
  private final NettyEventLoop loop;

  private ProxyServer(Options options, Deque<AutoCloseable> resources) {
    this.resources = resources;
    Settings settings = options.settings();
    HostPort listen = options.listen();
    var address = new InetSocketAddress(listen.resolveListenAddress(), listen.port());
    CredentialStore credentials =
        CredentialStore.loadForClients(
            settings, options.environment(), listen, options.advertisedHost());
    LogConfigurator.setLevel(settings.get(ServerSettings.LOG_LEVEL));
    resources.push(credentials.startReloading("proxy-credentials"));
    var handshakes = new HandshakeScheduler("proxy-tls", System::nanoTime);
    resources.push(handshakes);
    ExecutorService worker =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("proxy-worker", true));
    resources.push(worker::shutdownNow);
    loop = new NettyEventLoop("proxy-loop", settings);
    resources.push(loop);
    var valueBudget = new ValueBudget(Runtime.getRuntime().maxMemory());
    Upstream upstream = options.connector().apply(loop, valueBudget);
    resources.push(upstream);
    var authenticator = new Authenticator(credentials::getCredentials);
    resources.push(upstream.startUserPolling(authenticator.getUsers()));
    resources.push(authenticator.getAuditLog().start(AuditLog.PROCESS_LOG));

    var self = new NodeDescriptor(new NodeId("proxy"), options.advertisedHost(), listen.port(), "");
    var requestLog = new RequestLog(loop, settings);
    var context =
        new RespServer.Context(
            self, settings, authenticator, loop, valueBudget, worker, requestLog);
    long timeoutMs = settings.get(TIMEOUT_MS);
    RespServer server =
        ServerProcess.callOnLoop(
            loop,
            () -> {
              new ProxyReporter(loop, upstream, requestLog.start(), listen.port()).start();
              return RespServer.createForProxy(context, upstream, timeoutMs);
            });
    if (options.metricsListen() != null) {
      var port = new PortMetrics(loop, server, requestLog, credentials, authenticator);
      startMetricsServer(
          options.metricsListen(),
          context,
          new ProxyMetricsRoute(upstream, port),
          credentials.createTls(handshakes));
    }
    var listener =
        new Listener(
            "proxy",
            address,
            loop.getGroup(),
            credentials.createTls(handshakes),
            loop.getFailure());
    // The proxy does not know the cluster's grace period.
    listener.startAccepting(
        new StaleInputGuard(loop.getGroup(), Bounds.MIN_GRACE_MS, server::acceptChannel)
            ::acceptChannel);
    resources.push(
        () -> ServerProcess.drainRequests(loop, listener, () -> drainRequests(server, upstream)));
    LOG.info(
        "the proxy is listening on {} (TLS {})", listen, Tls.isEnabled(settings) ? "on" : "off");
  }

  /** Its thread is separate, because a scrape reads files. */
  private void startMetricsServer(
      HostPort listen, RespServer.Context context, Route route, Tls tls) {
    InetAddress address = listen.resolveListenAddress();
    if (!address.isLoopbackAddress()) {
      context.authenticator().getCredentials().checkForRemoteClients(listen);
    }
    var thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("proxy-http"), NioIoHandler.newFactory());
    resources.push(() -> thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
    var httpServer =
        new HttpServer(
            context.settings(),
            new Router().addRoute("GET", "/metrics", Access.MONITOR, route),
            new RequestGuard(context.authenticator(), context.self().host()),
            loop,
            context.worker(),
            context.valueBudget());
    new Listener(
            "metrics",
            new InetSocketAddress(address, listen.port()),
            thread,
            tls,
            loop.getFailure())
        .startAccepting(httpServer::acceptChannel);
  }

  /** Reaches the cluster, and then binds the port. */
  public static ProxyServer start(Options options) {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new ProxyServer(options, resources);
    } catch (RuntimeException | Error e) {
      ServerProcess.closeResources(resources);
      throw e;
    }
  }

  /** Runs a proxy as this process, as {@link WeirServer#run} runs a node. */
  public static int run(Options options) {
    ServerProcess.configureJvm();
    ProxyServer server = start(options);
    return ServerProcess.runUntilFailure(
        List.of(server.loop), () -> CompletableFuture.runAsync(server::close));
  }

  private CompletableFuture<Void> drainRequests(RespServer server, Upstream upstream) {
    upstream.startDrain();
    return server.awaitIdle(
        () -> true, loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(NodeServices.DRAIN_TIMEOUT_MS));
  }

  /** Answers the admitted requests, then releases the port. */
  @Override
  public synchronized void close() {
    ServerProcess.closeResources(resources);
  }
}
