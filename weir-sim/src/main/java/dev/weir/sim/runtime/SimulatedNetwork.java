package dev.weir.sim.runtime;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries encoded frames between processes. Without faults it behaves like TCP: one ordered stream
 * per sender, receiver and traffic class, and a refused connection when the receiver is down.
 *
 * <p>Links, filters and delays refer to addresses. A node's address is its id, except for a clone.
 */
public final class SimulatedNetwork {
  /**
   * Faults that apply to every frame.
   *
   * @param delayProbability share of frames held for up to {@code maxDelayMs}, while others pass
   */
  public record Conditions(
      double lossProbability,
      double duplicationProbability,
      double delayProbability,
      long maxDelayMs) {
    public static final Conditions HEALTHY = new Conditions(0, 0, 0, 0);
  }

  /** Decides which frames are delivered. {@code messageId} is 128 higher for an RPC response. */
  @FunctionalInterface
  public interface FrameFilter {
    boolean isDelivered(NodeId sender, NodeId receiver, int messageId);
  }

  /** Sees a frame just before its receiver does. It must not change the bytes. */
  @FunctionalInterface
  public interface DeliveryListener {
    void onDelivery(NodeId sender, NodeId receiver, byte[] frame);
  }

  private record Link(NodeId sender, NodeId receiver) {}

  private record Source(NodeId sender, int messageId) {}

  private static final long MIN_LATENCY_NANOS = 50_000;
  private static final long MAX_LATENCY_NANOS = 250_000;
  private static final long RECONNECT_DELAY_MS = 100;

  private final Simulator simulator;

  private final SplittableRandom random;
  private final Map<NodeId, Endpoint> endpoints = new LinkedHashMap<>();
  private final Map<NodeDescriptor, NodeId> cloneAddresses = new HashMap<>();
  private final Set<NodeId> poweredOffNodes = new HashSet<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<Source, Long> extraDelaysMs = new HashMap<>();
  private final ByteBuf encodeBuffer = Unpooled.buffer();
  private final long[] sentBytesByClass = new long[TrafficClass.values().length];
  private final long[] frameCountByMessageId = new long[256];
  private Conditions conditions = Conditions.HEALTHY;
  private @Nullable FrameFilter filter;
  private Consumer<byte[]> frameListener = frame -> {};
  private DeliveryListener deliveryListener = (sender, receiver, frame) -> {};

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
    this.random = simulator.getRandom().split();
  }

  /** Returns the network of a new process, which receives nothing before {@link Endpoint#open}. */
  public Endpoint createEndpoint(NodeDescriptor self, SimulatedLoop loop) {
    return new Endpoint(self, loop);
  }

  /** Gives {@code clone}, which shares its id with another node, an address of its own. */
  public void registerClone(NodeDescriptor clone) {
    cloneAddresses.put(clone, new NodeId(clone.id() + "@" + clone.host()));
  }

  public NodeId getAddress(NodeDescriptor node) {
    return cloneAddresses.getOrDefault(node.withHostIdentity(HostIdentity.UNKNOWN), node.id());
  }

  public Conditions getConditions() {
    return conditions;
  }

  public void setConditions(Conditions newConditions) {
    conditions = newConditions;
  }

  public void setFrameFilter(FrameFilter newFilter) {
    filter = newFilter;
  }

  /** Shows {@code listener} every frame that is sent. It must not change the bytes. */
  public void setFrameListener(Consumer<byte[]> listener) {
    frameListener = listener;
  }

  public void setDeliveryListener(DeliveryListener listener) {
    deliveryListener = listener;
  }

  /** Silently drops what {@code sender} sends to {@code receiver}, in that direction only. */
  public void blockLink(NodeId sender, NodeId receiver) {
    blockedLinks.add(new Link(sender, receiver));
  }

  public void unblockLink(NodeId sender, NodeId receiver) {
    blockedLinks.remove(new Link(sender, receiver));
  }

  /** Holds each such frame of {@code sender} for {@code delayMs}, while its other frames pass. */
  public void delayFrames(NodeId sender, int messageId, long delayMs) {
    extraDelaysMs.put(new Source(sender, messageId), delayMs);
  }

  /** Removes blocked links, delays, the frame filter and the conditions. */
  public void heal() {
    extraDelaysMs.clear();
    blockedLinks.clear();
    filter = null;
    conditions = Conditions.HEALTHY;
  }

  public long getSentBytes(TrafficClass trafficClass) {
    return sentBytesByClass[trafficClass.ordinal()];
  }

  public long getFrameCount(int messageId) {
    return frameCountByMessageId[messageId];
  }

  public boolean isBlocked(NodeId sender, NodeId receiver) {
    return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(sender, receiver));
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private long drawLatencyNanos() {
    return random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
  }

  /** What one process knows about a peer whose address it has. */
  private static final class Route {
    final long[] lastArrivalNanos = new long[TrafficClass.values().length];
    long refusedUntilNanos;
    @Nullable Endpoint connectedEndpoint;

    /** Where the peer is dialled. A connection that the peer opened may lead elsewhere. */
    NodeId address;

    Route(NodeId address) {
      this.address = address;
    }
  }

  /** One process's {@link Network}. */
  public final class Endpoint implements Network {
    private final NodeDescriptor self;
    private final NodeId address;
    private final SimulatedLoop loop;
    private final Map<NodeId, Route> routes = new HashMap<>();
    private List<NodeId> displacedProcessIds = List.of();
    private VersionRange versions = VersionRange.SUPPORTED;
    private @Nullable Messenger messenger;

    private Endpoint(NodeDescriptor self, SimulatedLoop loop) {
      this.self = self;
      this.address = getAddress(self);
      this.loop = loop;
    }

    /** Starts listening, and keeps a connection to each of {@code seeds}. */
    public void open(Messenger receiver, List<NodeId> seeds) {
      messenger = receiver;
      endpoints.put(address, this);
      poweredOffNodes.remove(address);
      loop.execute(() -> dialSeeds(seeds));
      loop.scheduleRepeating(5 * RECONNECT_DELAY_MS, () -> dialSeeds(seeds));
    }

    /** Ends the process. Peers see their connections reset, unless the host lost power. */
    public void close(boolean isPowerLoss) {
      endpoints.remove(address);
      if (isPowerLoss) {
        poweredOffNodes.add(address);
        return;
      }
      for (Endpoint peer : endpoints.values()) {
        Route route = peer.routes.get(self.id());
        if (route != null && route.connectedEndpoint == this && !isBlocked(address, peer.address)) {
          peer.reportUnreachable(self.id(), route);
        }
      }
    }

    @Override
    public VersionRange getProtocolVersions() {
      return versions;
    }

    /** Call it before {@link #open}. */
    public void setProtocolVersions(VersionRange newVersions) {
      versions = newVersions;
    }

    @Override
    public void requireProtocolVersion(int version) {
      if (version > versions.min()) {
        versions = versions.withMinimum(version);
        for (Endpoint peer : endpoints.values()) {
          if (isConnectedTo(peer) && !sharesVersionWith(peer)) {
            dropConnection(peer);
            peer.dropConnection(this);
          }
        }
      }
    }

    private boolean sharesVersionWith(Endpoint peer) {
      return Math.max(versions.min(), peer.versions.min())
          <= Math.min(versions.max(), peer.versions.max());
    }

    @Override
    public List<byte[]> computeMacs(byte[] message) {
      return List.of(ByteBuffer.allocate(Long.BYTES).putLong(new Key(message).getHash()).array());
    }

    @Override
    public void registerAddress(NodeDescriptor node) {
      Route route = getRoute(node);
      NodeId previousAddress = route.address;
      route.address = getAddress(node);
      Endpoint connected = route.connectedEndpoint;
      if (!route.address.equals(previousAddress)
          && connected != null
          && !connected.address.equals(route.address)) {
        connected.dropConnection(this);
        dropConnection(connected);
      }
    }

    @Override
    public void setDisplacedProcesses(List<NodeId> processIds) {
      displacedProcessIds = processIds;
    }

    /** Returns the id under which {@code peer} is to be connected now. */
    private NodeId resolvePeerId(Endpoint peer) {
      return !displacedProcessIds.isEmpty()
              && displacedProcessIds.contains(peer.self.toProcessId())
              && isNameConnectedElsewhere(peer)
          ? peer.self.toProcessId()
          : peer.self.id();
    }

    @Override
    public boolean send(
        NodeId destination, TrafficClass trafficClass, Consumer<ByteBuf> frameWriter) {
      Route route = routes.get(destination);
      if (route == null || simulator.getNanos() < route.refusedUntilNanos) {
        return false;
      }
      frameWriter.accept(encodeBuffer.clear());
      byte[] frame = ByteBufUtil.getBytes(encodeBuffer);
      int messageId = Byte.toUnsignedInt(frame[0]);
      simulator.addToTraceHash(Arrays.hashCode(frame));
      sentBytesByClass[trafficClass.ordinal()] += frame.length;
      frameCountByMessageId[messageId]++;
      frameListener.accept(frame);
      NodeId peerAddress = resolveAddress(route, route.address);
      if (isBlocked(address, peerAddress)
          || (filter != null && !filter.isDelivered(address, peerAddress, messageId))) {
        return true;
      }
      Endpoint receiver = endpoints.get(peerAddress);
      if (receiver == null) {
        if (!poweredOffNodes.contains(peerAddress)) {
          reportUnreachable(destination, route);
        }
      } else if (connect(receiver) && !drawEvent(conditions.lossProbability())) {
        transmitFrame(receiver, route, trafficClass, frame);
        // No connection repeats a frame, and a coordinator relies on that when a node refuses a
        // write.
        if (drawEvent(conditions.duplicationProbability())
            && messageId != ReplicaProtocol.WRITE.id()) {
          transmitFrame(receiver, route, trafficClass, frame);
        }
      }
      return true;
    }

    private void transmitFrame(
        Endpoint receiver, Route route, TrafficClass trafficClass, byte[] frame) {
      // One nanosecond per byte is about 10 Gbit/s.
      long arrivalNanos =
          Math.max(
                  simulator.getNanos() + drawLatencyNanos(),
                  route.lastArrivalNanos[trafficClass.ordinal()])
              + frame.length;
      route.lastArrivalNanos[trafficClass.ordinal()] = arrivalNanos;
      if (!extraDelaysMs.isEmpty()) {
        var source = new Source(address, Byte.toUnsignedInt(frame[0]));
        arrivalNanos += extraDelaysMs.getOrDefault(source, 0L) * 1_000_000;
      }
      if (drawEvent(conditions.delayProbability())) {
        arrivalNanos += random.nextLong(conditions.maxDelayMs() * 1_000_000);
      }
      NodeId sender = receiver.resolvePeerId(this);
      receiver.loop.scheduleArrival(
          arrivalNanos - simulator.getNanos(), () -> receiver.receiveFrame(this, sender, frame));
    }

    private void receiveFrame(Endpoint source, NodeId sender, byte[] frame) {
      if (!sharesVersionWith(source)) {
        return;
      }
      deliveryListener.onDelivery(sender, self.id(), frame);
      getMessenger().receive(sender, Unpooled.wrappedBuffer(frame));
      if (getMessenger().getMalformedFrameCount() > 0) {
        throw new IllegalStateException(
            "malformed frame from " + sender + ": messageId=" + Byte.toUnsignedInt(frame[0]));
      }
    }

    private void dialSeeds(List<NodeId> seeds) {
      for (NodeId seed : seeds) {
        Endpoint receiver = endpoints.get(seed);
        if (receiver != null && !seed.equals(self.id()) && !isBlocked(address, seed)) {
          connect(receiver);
        }
      }
    }

    /** Returns whether a connection exists, after a handshake if that is needed and possible. */
    private boolean connect(Endpoint peer) {
      if (isBlocked(peer.address, address)) {
        // Neither a reset nor a handshake reply arrives.
        return isConnectedTo(peer);
      }
      if (isConnectedTo(peer) && peer.isConnectedTo(this)) {
        return true;
      }
      if (!sharesVersionWith(peer) || refusesHandshake(peer) || peer.refusesHandshake(this)) {
        return false;
      }
      acceptHandshake(peer);
      peer.acceptHandshake(this);
      return true;
    }

    private boolean isConnectedTo(Endpoint peer) {
      Route route = routes.get(resolvePeerId(peer));
      return route != null && route.connectedEndpoint == peer;
    }

    /** As {@code PeerNetwork}: a name is connected at one address, the registered one first. */
    private boolean refusesHandshake(Endpoint peer) {
      return isNameConnectedElsewhere(peer) && resolvePeerId(peer).equals(peer.self.id());
    }

    private boolean isNameConnectedElsewhere(Endpoint peer) {
      Route route = routes.get(peer.self.id());
      return route != null
          && !route.address.equals(peer.address)
          && !resolveAddress(route, peer.address).equals(peer.address);
    }

    /** Returns the address of the route's connection if that works, else {@code defaultAddress}. */
    private NodeId resolveAddress(Route route, NodeId defaultAddress) {
      Endpoint connected = route.connectedEndpoint;
      return connected != null
              && !connected.address.equals(defaultAddress)
              && endpoints.get(connected.address) == connected
              && !isBlocked(address, connected.address)
              && !isBlocked(connected.address, address)
          ? connected.address
          : defaultAddress;
    }

    private void dropConnection(Endpoint peer) {
      Route route = getRoute(peer.self);
      if (route.connectedEndpoint == peer) {
        reportUnreachable(peer.self.id(), route);
      }
    }

    private void acceptHandshake(Endpoint peer) {
      NodeId peerId = resolvePeerId(peer);
      if (!peerId.equals(peer.self.id())) {
        routes.computeIfAbsent(peerId, id -> new Route(peer.address)).connectedEndpoint = peer;
        return;
      }
      Route route = getRoute(peer.self);
      Endpoint previous = route.connectedEndpoint;
      boolean wasConnectedToEarlierProcess = previous != null;
      if (previous != null && !previous.address.equals(peer.address)) {
        previous.dropConnection(this);
      }
      route.connectedEndpoint = peer;
      route.refusedUntilNanos = 0;
      loop.execute(
          () -> {
            if (wasConnectedToEarlierProcess) {
              getMessenger().onPeerUnreachable(peer.self.id());
            }
            getMessenger().onPeerIdentified(peer.self);
          });
    }

    private void reportUnreachable(NodeId peer, Route route) {
      route.connectedEndpoint = null;
      route.refusedUntilNanos = simulator.getNanos() + RECONNECT_DELAY_MS * 1_000_000;
      loop.schedule(drawLatencyNanos(), () -> getMessenger().onPeerUnreachable(peer));
    }

    private Route getRoute(NodeDescriptor peer) {
      return routes.computeIfAbsent(peer.id(), id -> new Route(getAddress(peer)));
    }

    private Messenger getMessenger() {
      return Objects.requireNonNull(messenger, "the endpoint is not open");
    }
  }
}
