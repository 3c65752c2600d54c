package dev.weir.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.server.config.Secret;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Dials a node that speaks versions 4 to 6, as other releases would. */
class HandshakeTest {
  private static final Secret SECRET = new Secret("secret");

  private final CompletableFuture<Handshake.Result> result = new CompletableFuture<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new Handshake(
              () -> SECRET, unused -> createHello(4, 6), hello -> {}, hello -> {}, null, result));

  private static Hello createHello(int minVersion, int maxVersion) {
    var node = new NodeDescriptor(new NodeId("node"), "127.0.0.1", 7400, "");
    var versions = new VersionRange(minVersion, maxVersion);
    return new Hello(node, 0, 0, TrafficClass.CONTROL, new byte[16], versions);
  }

  private void sendMessage(int handshakeVersion, byte[] body) {
    ByteBuf message = Unpooled.buffer().writeBytes("WEIR".getBytes(US_ASCII));
    channel.writeInbound(
        message.writeShort(handshakeVersion).writeShort(body.length).writeBytes(body));
  }

  @Test
  void negotiatesTheHighestCommonVersionAndIgnoresAppendedFields() {
    byte[] knownFields = Hello.CODEC.toBytes(createHello(5, 9));
    byte[] hello = Arrays.copyOf(knownFields, knownFields.length + 10);
    sendMessage(4, hello);
    byte[] reply = ByteBufUtil.getBytes(channel.<ByteBuf>readOutbound().skipBytes(8));
    sendMessage(4, new SecretProofs(() -> SECRET, true, hello, reply).createLocalProof());

    assertThat(result).isCompletedWithValueMatching(it -> it.protocolVersion() == 6);
  }

  @Test
  void helloHasTheHostIdentityExceptInRelease030() {
    Hello hello = createHello(5, 6);
    NodeDescriptor node = hello.node().withHostIdentity(new HostIdentity("host", "boot"));
    byte[] bytes =
        Hello.CODEC.toBytes(
            new Hello(node, 0, 0, hello.trafficClass(), hello.nonce(), hello.versions()));
    byte[] previousBytes = Arrays.copyOf(bytes, bytes.length - 2 * (1 + 4));

    assertThat(Hello.CODEC.fromBytes(bytes).node()).isEqualTo(node);
    assertThat(Hello.CODEC.fromBytes(previousBytes).node()).isEqualTo(hello.node());
  }

  @Test
  void refusesDisjointVersionRanges() {
    sendMessage(4, Hello.CODEC.toBytes(createHello(7, 8)));
    assertThatThrownBy(() -> result.getNow(null))
        .hasMessageContaining("versions 7 to 8, and this node 4 to 6");
  }

  @Test
  void namesTheUpgradeStepForAReleaseThatCannotNegotiate() {
    sendMessage(3, new byte[0]);
    assertThatThrownBy(() -> result.getNow(null))
        .hasMessageContainingAll("protocol version 3", "stop all nodes");
  }
}
