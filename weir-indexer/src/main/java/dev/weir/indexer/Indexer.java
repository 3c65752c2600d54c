package dev.weir.indexer;

import dev.weir.client.WeirClient;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.http.IndexRoutes;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.indexer.resp.IndexRespServer;
import dev.weir.server.ServerProcess;
import dev.weir.server.ServerSettings;
import dev.weir.server.auth.AuditLog;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.UserPoller;
import dev.weir.server.config.Configuration;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.config.HandshakeScheduler;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Tls;
import dev.weir.server.http.HttpServer;
import dev.weir.server.http.RequestGuard;
import dev.weir.server.http.Router;
import dev.weir.server.logging.LogConfigurator;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running indexer: its threads and ports. Its methods block, and accept any thread. */
public final class Indexer implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              Configuration.SETTINGS,
              HttpServer.SETTINGS,
              List.<Setting<?>>of(ServerSettings.LOG_LEVEL))
          .flatMap(List::stream)
          .toList();

  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);

  /** More than the cores, so that a few large queries leave threads for the small ones. */
  private static final int QUERY_THREAD_COUNT = 8;

  /** {@code connector} blocks until it has reached the cluster. */
  public record Options(
      IndexDefinition definition,
      HostPort listen,
      String advertisedHost,
      Settings settings,
      Map<String, String> environment,
      Supplier<WeirClient> connector) {}

  private final Deque<AutoCloseable> resources;
  private final NettyEventLoop loop;

  private Indexer(Options options, Deque<AutoCloseable> resources) {
    this.resources = resources;
    Settings settings = options.settings();
    HostPort listen = options.listen();
    InetAddress address = listen.resolveListenAddress();
    CredentialStore credentials =
        CredentialStore.loadForClients(
            settings, options.environment(), listen, options.advertisedHost());
    LogConfigurator.setLevel(settings.get(ServerSettings.LOG_LEVEL));
    resources.push(credentials.startReloading("indexer-credentials"));
    Tls tls =
        credentials.createTls(addResource(new HandshakeScheduler("indexer-tls", System::nanoTime)));
    // These stop after the ports, which submit to them.
    Executor queryExecutor = startThreadPool("indexer-query", QUERY_THREAD_COUNT);
    Executor densityExecutor = startThreadPool("indexer-density", 1);
    loop = addResource(new NettyEventLoop("indexer-loop", settings));
    var respPort =
        new Listener(
            "RESP",
            new InetSocketAddress(address, listen.port()),
            startNetworkThread("indexer-resp"),
            tls,
            loop.getFailure());
    var httpPort =
        new Listener(
            "HTTP",
            new InetSocketAddress(address, listen.getHttpPort()),
            startNetworkThread("indexer-http"),
            tls,
            loop.getFailure());

    WeirClient client = addResource(options.connector().get());
    var index = new SpatialIndex();
    FeedFollower follower =
        addResource(
            new FeedFollower(
                options.definition(),
                index,
                client::getChanges,
                client.getNodeAddresses().size(),
                loop::fail));
    var live = new LiveIndex(options.definition(), index, follower::getStatus);

    Authenticator authenticator = new Authenticator(credentials::getCredentials);
    resources.push(authenticator.getAuditLog().start(AuditLog.PROCESS_LOG));
    if (client.getUser() == null) {
      resources.push(new UserPoller(client::forwardQuery, authenticator.getUsers()).start());
    }
    Router router =
        new IndexRoutes(live, authenticator, queryExecutor, densityExecutor).createRouter();
    var httpServer =
        new HttpServer(
            settings,
            router,
            new RequestGuard(authenticator, options.advertisedHost()),
            loop,
            /* serializer= */ Runnable::run,
            new ValueBudget(Runtime.getRuntime().maxMemory() / 2));
    respPort.startAccepting(new IndexRespServer(live, authenticator, queryExecutor)::acceptChannel);
    httpPort.startAccepting(httpServer::acceptChannel);
    LOG.info(
        "the indexer is listening on {}; its map is at {}://{}/",
        listen,
        Tls.isEnabled(settings) ? "https" : "http",
        new HostPort(options.advertisedHost(), listen.getHttpPort()));
  }

  /** Reaches the cluster and starts serving. The index loads afterwards. */
  public static Indexer start(Options options) {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new Indexer(options, resources);
    } catch (RuntimeException | Error e) {
      ServerProcess.closeResources(resources);
      throw e;
    }
  }

  /** Runs an indexer as this process, and returns the exit status after an internal error. */
  public static int run(Options options) {
    ServerProcess.configureJvm();
    Indexer indexer = start(options);
    return ServerProcess.runUntilFailure(
        List.of(indexer.loop), () -> CompletableFuture.runAsync(indexer::close));
  }

  /** Each connection has at most one task, which bounds the queue. */
  private Executor startThreadPool(String name, int threadCount) {
    ExecutorService pool =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(name, true));
    resources.push(pool::shutdownNow);
    return pool;
  }

  private EventLoopGroup startNetworkThread(String name) {
    return ServerProcess.startNioThread(name, resources);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    ServerProcess.closeResources(resources);
  }
}
