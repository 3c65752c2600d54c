package dev.weir.server.peer;

import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.HostResolver;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Secret;
import dev.weir.server.config.Tls;
import dev.weir.server.logging.DeduplicatingLog;
import dev.weir.server.loop.DescriptorLimits;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.EvictingChannelSet;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The TCP implementation of {@link Network}: one {@link Link} per peer and traffic class, dialled
 * when a frame needs it.
 *
 * <p>Thread ownership: the event loop only, apart from the constructor.
 */
public final class PeerNetwork implements Network {
  static final Setting<Long> TIMEOUT_MS = Setting.ofLong("peer.timeout_ms", 3_000, 1_000, 60_000);
  static final Setting<Long> SEND_BUFFER_BYTES =
      Setting.ofLong("peer.send_buffer_bytes", 32 << 20, 64 << 10, 1 << 30);
  public static final List<Setting<?>> SETTINGS = List.of(TIMEOUT_MS, SEND_BUFFER_BYTES);

  private static final int NONCE_BYTES = 16;
  private static final long SEED_RETRY_MS = 250;

  /** Longer than the interval between two dials of one peer. */
  private static final long REFUSAL_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Totals since the process started, except {@code connectionCount} and {@code pendingBytes}. */
  public record Status(
      int connectionCount,
      long pendingBytes,
      long sentFrameCount,
      long droppedFrameCount,
      long receivedFrameCount,
      long corruptFrameCount,
      long sentBytes,
      long receivedBytes,
      long failedHandshakeCount,
      long refusedHandshakeCount,
      long lostConnectionCount) {}

  private final class Peer {
    final Link[] links =
        Stream.of(TrafficClass.values()).map(unused -> new Link(counters)).toArray(Link[]::new);
    @Nullable HostPort address;

    /** An address from the cluster's membership overrules the one in a handshake. */
    boolean isAddressRegistered;

    boolean isPortClosed;

    Stream<PeerConnection> streamConnections() {
      return Stream.of(links).flatMap(link -> link.getConnections().stream());
    }
  }

  private final NodeDescriptor self;
  private final NettyEventLoop loop;
  private final Connector connector;
  private final long sendBufferBytes;
  private final long maxTotalPendingBytes;
  private final SecureRandom random = new SecureRandom();
  private final long processId = random.nextLong();
  private final Map<NodeId, Peer> peers = new HashMap<>();
  private final Set<Link> connectedLinks = new HashSet<>();
  private final Set<Link> largeFrameLinks = new HashSet<>();
  private final PeerCounters counters = new PeerCounters();
  private final DeduplicatingLog log = new DeduplicatingLog(PeerNetwork.class);
  private final Supplier<Secret> secret;
  private List<NodeId> displacedProcessIds = List.of();
  private VersionRange versions = VersionRange.SUPPORTED;
  private @Nullable Messenger messenger;
  private @Nullable Long lastRefusalNanos;
  private final EvictingChannelSet unauthenticatedChannels =
      new EvictingChannelSet(DescriptorLimits.ofProcess().getReserveCount());

  public PeerNetwork(
      NodeDescriptor self,
      Settings settings,
      NettyEventLoop loop,
      Supplier<Secret> secret,
      Tls tls,
      HostResolver resolver) {
    this.self = self;
    this.secret = secret;
    this.loop = loop;
    sendBufferBytes = settings.get(SEND_BUFFER_BYTES);
    maxTotalPendingBytes = DirectMemoryLimits.of(settings).getPeerOutputBytes();
    connector =
        new Connector(
            loop,
            secret,
            tls,
            resolver,
            settings.get(TIMEOUT_MS),
            this::createHello,
            this::validateCluster);
    secret.get().computeMacs(new byte[0]); // The first use reads the JDK's security policy files.
  }

  @Override
  public List<byte[]> computeMacs(byte[] message) {
    return secret.get().computeMacs(message);
  }

  /** Starts to deliver frames to {@code receiver} and to dial {@code seeds}. */
  public void start(Messenger receiver, List<HostPort> seeds) {
    messenger = receiver;
    seeds.stream()
        .distinct()
        .filter(seed -> !seed.equals(HostPort.of(self)))
        .forEach(this::dialSeed);
    loop.scheduleRepeating(PeerConnection.TICK_MS, this::runTick);
  }

  @Override
  public boolean send(
      NodeId destination, TrafficClass trafficClass, Consumer<ByteBuf> frameWriter) {
    Peer peer = peers.get(destination);
    if (peer != null) {
      Link link = peer.links[trafficClass.ordinal()];
      if (!link.isConnected() && peer.address != null && link.startDialIfDue(loop.getNanos())) {
        dialPeer(destination, peer.address, trafficClass, link);
      }
      // No link holds more than is still free, so stalled peers always leave room for the others.
      // Large frames have a limit of their own, so they leave all of this one to writes.
      long largeBytes = countPendingLargeBytes();
      long freeBytes = Math.max(1, maxTotalPendingBytes - (counters.pendingBytes - largeBytes));
      boolean allowsLargeFrame = largeBytes < maxTotalPendingBytes;
      if (link.sendFrame(frameWriter, Math.min(sendBufferBytes, freeBytes), allowsLargeFrame)) {
        if (link.getPendingLargeBytes() > 0) {
          largeFrameLinks.add(link);
        }
        counters.sentFrameCount++;
        return true;
      }
    }
    counters.droppedFrameCount++;
    return false;
  }

  private long countPendingLargeBytes() {
    if (largeFrameLinks.isEmpty()) {
      return 0;
    }
    largeFrameLinks.removeIf(link -> link.getPendingLargeBytes() == 0);
    return largeFrameLinks.stream().mapToLong(Link::getPendingLargeBytes).sum();
  }

  @Override
  public VersionRange getProtocolVersions() {
    return versions;
  }

  @Override
  public void requireProtocolVersion(int version) {
    if (version > versions.min()) {
      versions = versions.withMinimum(version);
      peers.values().stream()
          .flatMap(Peer::streamConnections)
          .filter(connection -> connection.getProtocolVersion() < version)
          .toList()
          .forEach(connection -> connection.close("the cluster requires peer protocol " + version));
    }
  }

  @Override
  public void registerAddress(NodeDescriptor node) {
    Peer peer = getPeer(node.id());
    HostPort address = HostPort.of(node);
    if (!address.equals(peer.address)) {
      Stream.of(peer.links).forEach(Link::resetBackoff);
      peer.streamConnections()
          .filter(connection -> !HostPort.of(connection.getRemote().node()).equals(address))
          .toList()
          .forEach(connection -> connection.close("its address changed to " + address));
    }
    peer.address = address;
    peer.isAddressRegistered = true;
  }

  @Override
  public void setDisplacedProcesses(List<NodeId> processIds) {
    for (NodeId id : displacedProcessIds) {
      if (!processIds.contains(id)) {
        closeConnections(id, "it is no longer a displaced process");
      }
    }
    displacedProcessIds = processIds;
  }

  private void closeConnections(NodeId id, String reason) {
    getPeer(id).streamConnections().toList().forEach(connection -> connection.close(reason));
  }

  /** Returns the id under which {@code node} is to be connected now. */
  private NodeId resolvePeerId(NodeDescriptor node) {
    Peer peer = peers.get(node.id());
    boolean isBesideSuccessor =
        peer != null
            && displacedProcessIds.contains(node.toProcessId())
            && peer.streamConnections()
                .anyMatch(it -> !it.getRemote().node().hasSameNameAndAddress(node));
    return isBesideSuccessor ? node.toProcessId() : node.id();
  }

  /** Takes over a socket accepted on the peer port. */
  public void acceptChannel(Channel channel) {
    unauthenticatedChannels.addChannel(channel);
    String remoteHost = ((InetSocketAddress) channel.remoteAddress()).getHostString();
    handleOutcome(
        connector.accept(channel, this::validateHello),
        unauthenticatedChannels::removeChannel,
        reason -> log.warn("refused a peer connection from " + remoteHost + ": " + reason));
  }

  private void dialPeer(NodeId id, HostPort address, TrafficClass trafficClass, Link link) {
    Consumer<Hello> validator =
        remote -> {
          if (!remote.node().id().equals(id)) {
            throw new OperationException("the node at that address is " + remote.node().id());
          }
          validateHello(remote);
        };
    var handshake = dialAddress(address, trafficClass, validator);
    handshake.exceptionally(
        cause -> {
          // A timeout and a local routing or firewall error have the same type.
          getPeer(id).isPortClosed =
              cause instanceof ConnectException
                  && String.valueOf(cause.getMessage()).contains("Connection refused");
          return null;
        });
    handleOutcome(
        handshake,
        unused -> link.finishDial(),
        reason -> {
          link.finishDial();
          if (!link.isConnected()) {
            link.recordDialFailure(loop.getNanos());
            log.warn("cannot connect to node " + id + " at " + address + ": " + reason);
            reportUnreachable(id);
          }
        });
  }

  /**
   * Dials until an address of the seed answers, and again after a disconnect while there is no
   * cluster yet.
   */
  private void dialSeed(HostPort seed) {
    var selfCount = new AtomicInteger();
    Consumer<Hello> validator =
        remote -> {
          selfCount.addAndGet(remote.processId() == processId ? 1 : 0);
          validateHello(remote);
        };
    connector
        .dialAllAddresses(seed, validator)
        .thenAccept(handshakes -> handleSeedOutcomes(seed, handshakes, selfCount))
        .exceptionally(
            cause -> {
              loop.failIfUnexpected(cause);
              return null;
            });
  }

  private void handleSeedOutcomes(
      HostPort seed,
      List<CompletableFuture<Handshake.Result>> handshakes,
      AtomicInteger selfCount) {
    var failureCount = new AtomicInteger();
    var isRetryScheduled = new AtomicBoolean();
    Runnable retry =
        () -> {
          if (!isRetryScheduled.getAndSet(true)) {
            loop.scheduleMillis(SEED_RETRY_MS, () -> dialSeed(seed));
          }
        };
    for (CompletableFuture<Handshake.Result> handshake : handshakes) {
      handleOutcome(
          handshake,
          channel ->
              channel
                  .closeFuture()
                  .addListener(
                      closed -> {
                        if (getMessenger().getClusterId() == 0) {
                          retry.run();
                        }
                      }),
          reason -> {
            if (failureCount.incrementAndGet() == handshakes.size()
                && selfCount.get() < handshakes.size()) {
              log.warn("cannot connect to seed " + seed + ": " + reason);
              retry.run();
            }
          });
    }
  }

  private CompletableFuture<Handshake.Result> dialAddress(
      HostPort address, TrafficClass trafficClass, Consumer<Hello> validator) {
    var hasReachedNode = new AtomicBoolean();
    var handshake =
        connector.dial(
            address,
            trafficClass,
            remote -> {
              hasReachedNode.set(remote.processId() != processId);
              validator.accept(remote);
            });
    handshake.exceptionally(
        cause -> {
          if (hasReachedNode.get()) {
            lastRefusalNanos = loop.getNanos();
          }
          return null;
        });
    return handshake;
  }

  /** Returns whether a recent dial reached another node, and failed in the handshake. */
  public boolean hasRecentRefusal() {
    return lastRefusalNanos != null && loop.getNanos() - lastRefusalNanos < REFUSAL_EXPIRY_NANOS;
  }

  /** Returns whether the host of {@code id} refused the last dial, as after the node's exit. */
  public boolean isPortClosed(NodeId id) {
    Peer peer = peers.get(id);
    return peer != null && peer.isPortClosed;
  }

  private void handleOutcome(
      CompletableFuture<Handshake.Result> handshake,
      Consumer<Channel> onSuccess,
      Consumer<String> onFailure) {
    handshake
        .handle(
            (result, cause) -> {
              if (cause == null) {
                addConnection(result);
                onSuccess.accept(result.channel());
              } else {
                counters.failedHandshakeCount++;
                if (cause instanceof Handshake.RefusedException) {
                  counters.refusedHandshakeCount++;
                }
                onFailure.accept(String.valueOf(OperationException.unwrap(cause).getMessage()));
              }
              return null;
            })
        .exceptionally(loop::failIfUnexpected);
  }

  private Hello createHello(TrafficClass trafficClass) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return new Hello(self, getMessenger().getClusterId(), processId, trafficClass, nonce, versions);
  }

  private void validateCluster(Hello remote) {
    NodeId id = remote.node().id();
    if (getMessenger().reportIfForeign(id, remote.clusterId())) {
      throw new OperationException("node " + id + " belongs to another cluster");
    }
  }

  private void validateHello(Hello remote) {
    NodeId id = remote.node().id();
    if (id.equals(self.id())) {
      throw new OperationException("the remote node has this node's name, " + id);
    }
    versions.negotiateVersion(remote.versions()); // They may have narrowed since this node's hello.
    Peer peer = peers.get(resolvePeerId(remote.node()));
    if (peer != null
        && peer.isAddressRegistered
        && HostPort.of(remote.node()).equals(peer.address)) {
      return; // The member displaces any other process that uses its name.
    }
    List<PeerConnection> connections = peer == null ? List.of() : peer.streamConnections().toList();
    for (PeerConnection connection : connections) {
      HostPort connectedAddress = HostPort.of(connection.getRemote().node());
      if (!connectedAddress.equals(HostPort.of(remote.node()))) {
        // If the node has moved, these connections time out and a later attempt succeeds.
        connections.forEach(PeerConnection::sendPing);
        throw new OperationException(
            "another node named " + id + " is running at " + connectedAddress);
      }
    }
  }

  private void addConnection(Handshake.Result handshake) {
    Hello remote = handshake.remote();
    NodeId id = resolvePeerId(remote.node());
    boolean isNamed = id.equals(remote.node().id());
    Peer peer = getPeer(id);
    peer.streamConnections()
        .filter(connection -> connection.getRemote().processId() != remote.processId())
        .toList()
        .forEach(connection -> connection.close("the node restarted"));
    peer.isPortClosed = false;
    if (isNamed && !peer.isAddressRegistered) {
      peer.address = HostPort.of(remote.node());
    }
    var connection = new PeerConnection(loop, getMessenger(), counters, handshake, id);
    Link link = peer.links[handshake.dialler().trafficClass().ordinal()];
    link.addConnection(connection);
    connectedLinks.add(link);
    Stream.of(peer.links).forEach(Link::resetBackoff);
    handshake.channel().closeFuture().addListener(closed -> removeConnection(link, connection));
    if (isNamed) {
      getMessenger().onPeerIdentified(remote.node());
    }
    // Last, because this passes on any frames that arrived behind the handshake.
    handshake.channel().pipeline().replace(Handshake.class, "frames", connection);
  }

  private void removeConnection(Link link, PeerConnection connection) {
    link.removeConnection(connection);
    if (!link.isConnected()) {
      connectedLinks.remove(link);
    }
    if (connection.wasRecentlyUsed()) {
      NodeId id = connection.getPeerId();
      counters.lostConnectionCount++;
      loop.execute(
          () -> log.warn("lost a connection to node " + id + ": " + connection.getCloseReason()));
      reportUnreachable(id);
    }
  }

  private void reportUnreachable(NodeId id) {
    loop.execute(() -> getMessenger().onPeerUnreachable(id));
  }

  private void runTick() {
    List.copyOf(connectedLinks).forEach(link -> link.runTick(connector.timeoutMs()));
    // Without its successor, a displaced process reconnects under its name, which it may regain.
    for (NodeId id : displacedProcessIds) {
      if (getPeer(id)
          .streamConnections()
          .anyMatch(it -> !resolvePeerId(it.getRemote().node()).equals(id))) {
        closeConnections(id, "its successor is no longer connected");
      }
    }
  }

  private Peer getPeer(NodeId id) {
    return peers.computeIfAbsent(id, unused -> new Peer());
  }

  private Messenger getMessenger() {
    return Objects.requireNonNull(messenger, "start has not been called");
  }

  public Status getStatus() {
    List<PeerConnection> connections =
        connectedLinks.stream().flatMap(link -> link.getConnections().stream()).toList();
    return new Status(
        connections.size(),
        counters.pendingBytes,
        counters.sentFrameCount,
        counters.droppedFrameCount,
        counters.receivedFrameCount,
        counters.corruptLengthCount + getMessenger().getMalformedFrameCount(),
        counters.sentBytes,
        counters.receivedBytes,
        counters.failedHandshakeCount,
        counters.refusedHandshakeCount,
        counters.lostConnectionCount);
  }
}
