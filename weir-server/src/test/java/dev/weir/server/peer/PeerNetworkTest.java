package dev.weir.server.peer;

import static dev.weir.server.TestSupport.findFreePorts;
import static dev.weir.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.HostResolver;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Secret;
import dev.weir.server.config.Tls;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private static final MessageType<String> TEXT =
      new MessageType<>(
          1,
          TrafficClass.FOREGROUND,
          MessageSafety.CONTROL,
          Codec.of((text, output) -> Wire.writeString(output, text), Wire::readString));

  /** Every host name has these addresses. Nothing listens on the first. */
  private final HostResolver resolver =
      new HostResolver(
          host ->
              new InetAddress[] {
                NetUtil.createInetAddressFromIpAddressString("127.0.0.2"),
                NetUtil.createInetAddressFromIpAddressString("127.0.0.1")
              });

  private final List<TestNode> nodes = new ArrayList<>();

  private Settings settings = createSettings(60_000);

  private static Settings createSettings(long timeoutMs) {
    return new Settings(
        Map.of("peer.timeout_ms", "" + timeoutMs, "peer.send_buffer_bytes", "1048576"));
  }

  private final class TestNode {
    final NodeDescriptor self;
    final NettyEventLoop loop;
    final PeerNetwork network;
    final Messenger messenger;
    final List<String> received = new CopyOnWriteArrayList<>();
    final List<String> events = new CopyOnWriteArrayList<>();
    volatile Secret secret;

    TestNode(String name) {
      this(describeNode(name, findFreePorts()), "secret", 0, List.of());
    }

    TestNode(NodeDescriptor self, String secret, long clusterId, List<HostPort> seeds) {
      this.self = self;
      loop = new NettyEventLoop(self.id().name(), settings);
      Tls tls = Tls.DISABLED;
      this.secret = new Secret(secret);
      network = new PeerNetwork(self, settings, loop, () -> this.secret, tls, resolver);
      messenger = new Messenger(self.id(), loop, network);
      messenger.setClusterId(clusterId);
      messenger.register(TEXT, (sender, text) -> received.add(text));
      messenger.addPeerIdentifiedListener(peer -> events.add("identified " + peer.id()));
      messenger.addPeerUnreachableListener(peer -> events.add("unreachable " + peer));
      InetSocketAddress address = HostPort.of(self).resolvePeerAddress();
      var listener = new Listener("peer", address, loop.getGroup(), tls, loop.getFailure());
      loop.execute(() -> network.start(messenger, seeds));
      listener.startAccepting(network::acceptChannel);
      nodes.add(this);
    }

    <T> T callOnLoop(Supplier<T> task) throws Exception {
      return CompletableFuture.supplyAsync(task, loop).get(20, TimeUnit.SECONDS);
    }

    void registerAddress(NodeDescriptor peer) {
      loop.execute(() -> network.registerAddress(peer));
    }

    boolean sendText(String peer, String text) throws Exception {
      return callOnLoop(() -> messenger.send(new NodeId(peer), TEXT, text));
    }

    void sendUntilReceived(TestNode peer, String text) throws Exception {
      waitUntil(
          text + " is received",
          () -> sendText(peer.self.id().name(), text) && peer.received.contains(text));
    }
  }

  private static NodeDescriptor describeNode(String name, int port) {
    return new NodeDescriptor(new NodeId(name), "127.0.0.1", port, "");
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.loop.close());
    resolver.close();
    assertThat(nodes).allMatch(node -> !node.loop.getFailure().isDone());
  }

  @Test
  void reportsAClosedPortUntilTheNodeStarts() throws Exception {
    var a = new TestNode("a");
    NodeDescriptor peer = describeNode("b", findFreePorts());
    a.registerAddress(peer);
    a.sendText("b", "dropped");
    waitUntil("the dial is refused", () -> a.callOnLoop(() -> a.network.isPortClosed(peer.id())));

    a.sendUntilReceived(new TestNode(peer, "secret", 0, List.of()), "text");

    assertThat(a.callOnLoop(() -> a.network.isPortClosed(peer.id()))).isFalse();
  }

  @Test
  void deliversFramesQueuedDuringTheDialAndRepliesOnTheSameConnection() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    assertThat(a.sendText("b", "no address")).isFalse();
    a.registerAddress(b.self);
    List<String> texts = new ArrayList<>(IntStream.range(0, 500).mapToObj(i -> "t" + i).toList());
    texts.add("x".repeat(5 << 20));
    for (String text : texts) {
      assertThat(a.sendText("b", text)).isTrue();
    }
    waitUntil("all frames arrive", () -> b.received.size() == texts.size());
    assertThat(b.received).isEqualTo(texts);

    b.sendUntilReceived(a, "reply");
    assertThat(b.callOnLoop(b.network::getStatus).connectionCount()).isEqualTo(1);
    assertThat(a.events).containsExactly("identified b");
    assertThat(b.events).containsExactly("identified a");
  }

  @Test
  void keepsAConnectionExactlyWhileTheNodesShareASecret() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    a.secret = new Secret("new", "secret");
    a.registerAddress(b.self);
    a.sendUntilReceived(b, "before");

    long sentBytes = b.callOnLoop(b.network::getStatus).sentBytes();
    b.secret = new Secret("new");
    waitUntil(
        "b has sent its new proof",
        () -> b.callOnLoop(b.network::getStatus).sentBytes() > sentBytes + Secret.MAC_BYTES);
    b.sendUntilReceived(a, "after");
    assertThat(a.events).containsExactly("identified b");

    b.secret = new Secret("other");
    waitUntil("the connection closes", () -> a.events.contains("unreachable b"));
    waitUntil(
        "b refuses a handshake",
        () -> {
          a.sendText("b", "refused");
          return b.callOnLoop(b.network::getStatus).refusedHandshakeCount() > 0;
        });
    assertThat(b.received).doesNotContain("refused");
  }

  @Test
  void closesAndRefusesConnectionsBelowTheRequiredVersion() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    a.registerAddress(b.self);
    assertThat(a.sendText("b", "before")).isTrue();
    waitUntil("before is received", () -> b.received.contains("before"));

    b.loop.execute(() -> b.network.requireProtocolVersion(VersionRange.SUPPORTED.max()));
    b.sendUntilReceived(a, "same version");
    assertThat(a.events).containsExactly("identified b");

    b.loop.execute(() -> b.network.requireProtocolVersion(VersionRange.SUPPORTED.max() + 1));
    waitUntil("the connection closes", () -> a.events.contains("unreachable b"));
    waitUntil(
        "b refuses a handshake",
        () -> {
          a.sendText("b", "refused");
          return b.callOnLoop(b.network::getStatus).refusedHandshakeCount() > 0;
        });
    assertThat(b.received).containsExactly("before");
  }

  @Test
  void ignoresAMessageTypeOfANewerRelease() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    a.registerAddress(b.self);
    var unknownType = new MessageType<>(255, TEXT.trafficClass(), TEXT.safety(), TEXT.codec());
    assertThat(a.callOnLoop(() -> a.messenger.send(b.self.id(), unknownType, "unknown"))).isTrue();
    a.sendUntilReceived(b, "known");

    assertThat(b.events).containsExactly("identified a");
    assertThat(b.callOnLoop(b.network::getStatus).corruptFrameCount()).isZero();
  }

  @Test
  void registeredAddressDisplacesAnotherProcessWithTheSameName() throws Exception {
    var a = new TestNode("a");
    var member = new TestNode("b");
    var clone = new TestNode("b");
    a.registerAddress(member.self);
    clone.registerAddress(a.self);
    clone.sendUntilReceived(a, "from clone");

    member.registerAddress(a.self);
    member.sendUntilReceived(a, "from member");
    a.sendUntilReceived(member, "reply");

    assertThat(clone.received).isEmpty();
  }

  @Test
  void displacedProcessUsesItsProcessIdOnlyBesideItsSuccessor() throws Exception {
    var a = new TestNode("a");
    var successor = new TestNode("b");
    var displaced = new TestNode("b");
    NodeId processId = displaced.self.toProcessId();
    a.registerAddress(successor.self);
    a.loop.execute(() -> a.network.setDisplacedProcesses(List.of(processId)));
    a.sendUntilReceived(successor, "first");

    displaced.registerAddress(a.self);
    displaced.sendUntilReceived(a, "offer");
    a.sendText(processId.name(), "reply");
    a.sendUntilReceived(successor, "second");

    waitUntil("the reply is received", () -> displaced.received.contains("reply"));
    assertThat(displaced.received).containsExactly("reply");
    assertThat(a.events).doesNotContain("unreachable b", "identified " + processId);

    successor.loop.close();
    waitUntil(
        "the process id is disconnected",
        () -> a.callOnLoop(() -> a.network.getStatus().connectionCount()) == 0);
    displaced.sendUntilReceived(a, "announcement");
    a.sendUntilReceived(displaced, "by name");
  }

  @Test
  void dialsEveryAddressOfASeed() throws Exception {
    var seed = new TestNode("seed");
    List<HostPort> seeds = List.of(new HostPort("seeds.test", seed.self.clientPort()));
    var a = new TestNode(describeNode("a", findFreePorts()), "secret", 0, seeds);

    waitUntil("the seed is identified", () -> a.events.contains("identified seed"));
  }

  @Test
  void keepsDiallingASeedThatIncludesItsOwnAddress() throws Exception {
    int port = findFreePorts();
    var a =
        new TestNode(
            describeNode("a", port), "secret", 0, List.of(new HostPort("seeds.test", port)));
    waitUntil(
        "both dials and the accepted connection have failed",
        () -> a.callOnLoop(a.network::getStatus).failedHandshakeCount() >= 3);

    var seed =
        new TestNode(
            new NodeDescriptor(new NodeId("seed"), "127.0.0.2", port, ""), "secret", 0, List.of());

    waitUntil("a is identified", () -> seed.events.contains("identified a"));
  }

  @Test
  void dialsASeedUntilItStartsAndReconnectsAfterItsRestart() throws Exception {
    NodeDescriptor seed = describeNode("seed", findFreePorts());
    var a = new TestNode(describeNode("a", findFreePorts()), "s", 7, List.of(HostPort.of(seed)));
    waitUntil("a dial fails", () -> a.callOnLoop(a.network::getStatus).failedHandshakeCount() > 0);

    var first = new TestNode(seed, "s", 0, List.of());
    a.sendUntilReceived(first, "before");
    first.loop.close();
    waitUntil("sends are refused", () -> !a.sendText("seed", "lost"));
    assertThat(a.events).contains("identified seed", "unreachable seed");
    a.sendUntilReceived(new TestNode(seed, "s", 7, List.of()), "after");
  }

  @Test
  void countsAndDeliversALargeFrameThatWaitsForTheDial() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    a.registerAddress(b.self);
    String large = "x".repeat(9 << 20);
    long pendingBytes =
        a.callOnLoop(
            () -> {
              assertThat(a.messenger.send(b.self.id(), TEXT, large)).isTrue();
              assertThat(a.messenger.send(b.self.id(), TEXT, "small")).isTrue();
              return a.network.getStatus().pendingBytes();
            });
    assertThat(pendingBytes).isGreaterThan(large.length());
    waitUntil("both frames arrive", () -> b.received.containsAll(List.of(large, "small")));
    waitUntil(
        "its bytes are released", () -> a.callOnLoop(a.network::getStatus).pendingBytes() == 0);
  }

  @Test
  void sendsSmallFramesBehindOneThatExceedsTheSendBuffer() throws Exception {
    var a = new TestNode("a");
    var b = new TestNode("b");
    a.registerAddress(b.self);
    a.sendUntilReceived(b, "before");
    String large = "x".repeat(40 << 20);
    assertThat(
            a.callOnLoop(
                () ->
                    Stream.of(large, "first", large, "second")
                        .map(text -> a.messenger.send(b.self.id(), TEXT, text))
                        .toList()))
        .containsExactly(true, true, false, true);
    waitUntil("the small frames arrive", () -> b.received.contains("second"));
  }

  @Test
  void largeFramesToSeveralPeersLeaveTheSharedLimitToSmallFrames() throws Exception {
    settings = new Settings(Map.of("storage.value_cache_mib", "0"));
    long cacheMebibytes = (DirectMemoryLimits.of(settings).availableBytes() >> 20) - 200;
    settings = new Settings(Map.of("storage.value_cache_mib", "" + cacheMebibytes));
    var a = new TestNode("a");
    long sharedLimitBytes = DirectMemoryLimits.of(settings).getPeerOutputBytes();
    String large = "x".repeat(12 << 20);
    List<NodeId> peers = new ArrayList<>();
    while ((long) peers.size() * large.length() < sharedLimitBytes) {
      var peer = new TestNode("peer" + peers.size());
      a.registerAddress(peer.self);
      peers.add(peer.self.id());
    }

    // No dial ends within one task of the loop, so every frame stays pending.
    List<Boolean> results =
        a.callOnLoop(
            () ->
                Stream.of(large, "first", "second")
                    .flatMap(text -> peers.stream().map(id -> a.messenger.send(id, TEXT, text)))
                    .toList());

    assertThat(results).containsOnly(true);
  }

  @Test
  void boundsItsBufferAndReplacesASilentConnection() throws Exception {
    settings = createSettings(1_000);
    var a = new TestNode("a");
    var b = new TestNode("b");
    int proxyPort = findFreePorts();
    try (var proxy = new BlackHoleProxy(proxyPort + 2, HostPort.of(b.self).getPeerPort())) {
      a.registerAddress(describeNode("b", proxyPort));
      a.sendUntilReceived(b, "before");
      proxy.silenceConnections();

      String large = "x".repeat(256 << 10);
      long acceptedCount =
          a.callOnLoop(
              () ->
                  IntStream.range(0, 400)
                      .filter(unused -> a.messenger.send(b.self.id(), TEXT, large))
                      .count());
      assertThat(acceptedCount).isBetween(4L, 200L);
      assertThat(a.callOnLoop(a.network::getStatus).pendingBytes()).isLessThan(2 << 20);

      a.sendUntilReceived(b, "after");
      assertThat(a.events).contains("unreachable b");
      b.sendUntilReceived(a, "reply");
    }
  }

  @Test
  void refusesAWrongSecretClusterOrName() throws Exception {
    var b = new TestNode(describeNode("b", findFreePorts()), "secret", 7, List.of());
    int port = b.self.clientPort();
    assertIsRefused(new TestNode(describeNode("a", findFreePorts()), "", 7, List.of()), b.self);
    assertIsRefused(
        new TestNode(describeNode("a", findFreePorts()), "secret", 8, List.of()), b.self);
    assertIsRefused(new TestNode("a"), describeNode("c", port));
    assertThat(b.events).isEmpty();

    var original = new TestNode("a");
    original.registerAddress(b.self);
    original.sendUntilReceived(b, "original");
    assertIsRefused(new TestNode("a"), b.self);
    assertThat(b.received).containsOnly("original");
  }

  @Test
  void reportsOnlyAuthenticatedForeignNodesOnBothSides() throws Exception {
    var b = new TestNode(describeNode("b", findFreePorts()), "secret", 7, List.of());
    var unauthenticated = new TestNode(describeNode("a", findFreePorts()), "", 8, List.of());
    assertIsRefused(unauthenticated, b.self);
    assertThat(unauthenticated.callOnLoop(unauthenticated.messenger::getForeignFrameCount))
        .isZero();
    assertThat(b.callOnLoop(b.messenger::getForeignFrameCount)).isZero();

    var foreign = new TestNode(describeNode("a", findFreePorts()), "secret", 8, List.of());
    assertIsRefused(foreign, b.self);
    assertThat(foreign.callOnLoop(foreign.messenger::getForeignFrameCount)).isPositive();
    assertThat(b.callOnLoop(b.messenger::getForeignFrameCount)).isPositive();
  }

  private static void assertIsRefused(TestNode sender, NodeDescriptor target) throws Exception {
    sender.registerAddress(target);
    sender.sendText(target.id().name(), "refused");
    waitUntil("the dial ends", () -> !sender.events.isEmpty());
    assertThat(sender.events).containsExactly("unreachable " + target.id());
  }
}
