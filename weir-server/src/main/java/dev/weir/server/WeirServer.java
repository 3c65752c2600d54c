package dev.weir.server;

import dev.weir.core.Node;
import dev.weir.core.admin.ClusterAdmin;
import dev.weir.core.admin.NodeReport;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.migration.Format1Settings;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.version.KeyLimits;
import dev.weir.protocol.HostResolver;
import dev.weir.server.admin.ProcessRoutes;
import dev.weir.server.auth.AuditFile;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.ConfigurationException;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.config.HandshakeScheduler;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Tls;
import dev.weir.server.http.HttpServer;
import dev.weir.server.http.RequestGuard;
import dev.weir.server.http.Router;
import dev.weir.server.logging.LogConfigurator;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.loop.StaleInputGuard;
import dev.weir.server.peer.PeerNetwork;
import dev.weir.server.process.ThreadPolicies;
import dev.weir.storage.DataDirectory;
import dev.weir.storage.DirectoryFingerprint;
import dev.weir.storage.DirectoryMonitor;
import dev.weir.storage.FileBlobStore;
import dev.weir.storage.FingerprintFile;
import dev.weir.storage.LogStore;
import dev.weir.storage.io.DiskFaults;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its threads, files and ports. Its methods block, and accept any thread. */
public final class WeirServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WeirServer.class);

  private final Deque<AutoCloseable> resources;
  private final NettyEventLoop loop;
  private final NodeServices services;
  private final DataDirectory directory;

  private WeirServer(ServerOptions options, Deque<AutoCloseable> resources) throws IOException {
    this.resources = resources;
    Settings settings = options.loadSettings();
    InetAddress address = options.listen.resolveListenAddress();
    CredentialStore credentials = options.loadCredentials(settings, address);
    DirectMemoryLimits.of(settings); // Fails before the store fills its caches.
    NodeDescriptor self = options.getDescriptor();
    if (!options.isSynthetic) {
      LogConfigurator.setLevel(settings.get(ServerSettings.LOG_LEVEL));
    }
    if (settings.get(ThreadPolicies.IDLE_COMPILER)) {
      ThreadPolicies.setCompilerIdle();
    }
    Executor worker = startThreadPool(self.id() + "-worker", 1);
    Executor serializer = startThreadPool(self.id() + "-serializer", 1);
    HostResolver resolver = addResource(new HostResolver(InetAddress::getAllByName));
    resources.push(credentials.startReloading(self.id() + "-credentials"));
    Tls tls = credentials.createTls(startHandshakeThread(self.id() + "-tls-peer"));
    Tls clientTls = credentials.createTls(startHandshakeThread(self.id() + "-tls-client"));
    Tls httpTls = credentials.createTls(startHandshakeThread(self.id() + "-tls-http"));
    CompletableFuture<Void> preload = ClassPreloader.startLoading();

    directory = addResource(DataDirectory.open(options.dataDirectory, self.id().name()));
    var authenticator = new Authenticator(credentials::getCredentials);
    resources.push(authenticator.getAuditLog().start(new AuditFile(options.dataDirectory)));
    loop = addResource(new NettyEventLoop(self.id() + "-loop", settings));
    var diskFaults = new DiskFaults();
    FileBlobStore blobs =
        addResource(FileBlobStore.open(directory.getBlobDirectory(), loop, diskFaults));
    var evidenceFile = new FingerprintFile(options.dataDirectory, self);
    LogStore store =
        addResource(
            LogStore.open(
                directory.getStoreDirectory(),
                settings,
                loop,
                diskFaults,
                start -> DirectoryFingerprint.announceStart(evidenceFile, start)));
    resources.push(loop); // Again, because the loop must stop before the stores close.
    resources.push(new DirectoryMonitor(options.dataDirectory, loop::fail));
    DirectoryEpoch lineage = DirectoryFingerprint.startRecording(evidenceFile, store, blobs);
    EventLoopGroup httpThread = ServerProcess.startNioThread(self.id() + "-http", resources);
    preload.join();

    HostPort listen = options.listen;
    var clientAddress = new InetSocketAddress(address, listen.port());
    var httpAddress = new InetSocketAddress(address, listen.getHttpPort());
    var peerAddress = new InetSocketAddress(address, listen.getPeerPort());
    Listener.checkAddress("client", clientAddress);
    Listener.checkAddress("HTTP", httpAddress);
    var peerListener = new Listener("peer", peerAddress, loop.getGroup(), tls, loop.getFailure());

    var network = new PeerNetwork(self, settings, loop, credentials::getPeerSecret, tls, resolver);
    services =
        callOnLoop(
            () -> {
              var context =
                  Node.createContext(
                      self, settings, loop, network, store, blobs, lineage, KeyLimits.DEFAULT);
              var started =
                  new NodeServices(
                      context, credentials, authenticator, loop, network, diskFaults, worker);
              network.start(context.messenger(), options.seeds);
              started.node.start();
              return started;
            });
    if (settings.get(ThreadPolicies.REALTIME)) {
      ThreadPolicies.setWritePathRealtime(loop);
    }
    NodeReport report = queryNode(node -> node.getAdmin().getNodeReport());
    worker.execute(() -> ClusterAdmin.warmUpCodec(report));
    ProcessRoutes.registerRoutes(
        services.router, options.dataDirectory, options::checkRestart, worker);
    var guard = new RequestGuard(authenticator, self.host());
    var httpServer =
        new HttpServer(settings, services.router, guard, loop, serializer, services.valueBudget);
    peerListener.startAccepting(network::acceptChannel);
    // Last, because a request on a queued connection would wait with no deadline.
    var clientListener =
        new Listener("client", clientAddress, loop.getGroup(), clientTls, loop.getFailure());
    var httpListener = new Listener("HTTP", httpAddress, httpThread, httpTls, loop.getFailure());
    long graceMs = settings.get(ClusterMonotonicClock.GRACE);
    clientListener.startAccepting(
        new StaleInputGuard(loop.getGroup(), graceMs, services.respServer::acceptChannel)
            ::acceptChannel);
    httpListener.startAccepting(
        new StaleInputGuard(httpThread, graceMs, httpServer::acceptChannel)::acceptChannel);
    resources.push(
        () -> ServerProcess.drainRequests(loop, clientListener, services::drainRequests));
    LOG.info(
        "node {} is listening on {} (HTTP port {}, peer port {}, TLS {})",
        self.id(),
        listen,
        listen.getHttpPort(),
        listen.getPeerPort(),
        Tls.isEnabled(settings) ? "on" : "off");
  }

  /**
   * Recovers the data directory and starts serving.
   *
   * @throws ConfigurationException for a bad option or setting, or the directory of another node or
   *     release
   * @throws UncheckedIOException for a disk error, a locked directory or an unavailable address,
   *     which may have ended by the next start
   */
  public static WeirServer start(ServerOptions options) {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new WeirServer(options, resources);
    } catch (IOException e) {
      ServerProcess.closeResources(resources);
      String message = String.valueOf(e.getMessage());
      throw e instanceof DataDirectory.WrongDirectoryException
          ? new ConfigurationException(message, e)
          : new UncheckedIOException(message, e);
    } catch (Format1Settings.MissingGraceException e) {
      ServerProcess.closeResources(resources);
      throw new ConfigurationException(String.valueOf(e.getMessage()), e);
    } catch (RuntimeException | Error e) {
      ServerProcess.closeResources(resources);
      throw e;
    }
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  /** Ends the process if the cluster has banned the name of this node, which has never joined. */
  void renameIfBanned(ServerOptions options) {
    queryNode(node -> node.getTopology().awaitUnusableName())
        .thenRun(() -> new Thread(() -> exitForNextName(options), "rename").start());
  }

  /** The supervisor starts the node again, under the name in its directory. */
  private void exitForNextName(ServerOptions options) {
    String nextName = NameSequence.getNextName(options.getDescriptor().id().name());
    try {
      directory.renameNode(nextName);
      LOG.warn("the directory has never joined, so this node restarts as {}", nextName);
      Runtime.getRuntime().exit(0);
    } catch (IOException e) {
      loop.fail(e);
    }
  }

  /** Runs {@code query} on the event loop and waits for its result. */
  public <T> T queryNode(Function<Node, T> query) {
    return callOnLoop(() -> query.apply(services.node));
  }

  List<Router.Endpoint> listEndpoints() {
    return services.router.listEndpoints();
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return ServerProcess.callOnLoop(loop, task);
  }

  private Executor startThreadPool(String name, int threadCount) {
    ExecutorService pool =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(name, true));
    resources.push(pool::shutdownNow);
    return pool;
  }

  private HandshakeScheduler startHandshakeThread(String name) {
    return addResource(new HandshakeScheduler(name, System::nanoTime));
  }

  /** Resources close in the reverse order of these calls. */
  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Answers the admitted requests, then releases the ports and the data directory. */
  @Override
  public synchronized void close() {
    ServerProcess.closeResources(resources);
  }
}
