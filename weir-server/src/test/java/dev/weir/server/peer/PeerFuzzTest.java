package dev.weir.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Fuzzer;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.core.runtime.Settings;
import dev.weir.server.TestSupport;
import dev.weir.server.config.Secret;
import dev.weir.server.loop.DeferredCloseHandler;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds damaged byte streams to the two decoders of a peer connection, without sockets. */
class PeerFuzzTest {
  private static final Secret SECRET = new Secret("secret");
  private static final MessageType<String> TEXT =
      new MessageType<>(
          1,
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          Codec.of((text, output) -> Wire.writeString(output, text), Wire::readString));

  private final PeerCounters counters = new PeerCounters();

  /** Fixed nonces make a recorded stream valid for every new instance. */
  private static final class HandshakeSide {
    final CompletableFuture<Handshake.Result> result = new CompletableFuture<>();
    final ByteBuf receivedBytes = Unpooled.buffer();
    final EmbeddedChannel channel;

    HandshakeSide(boolean isDialler) {
      channel =
          new EmbeddedChannel(
              new Handshake(
                  () -> SECRET,
                  unused -> createHello(isDialler ? "dialler" : "acceptor"),
                  hello -> {},
                  hello -> {},
                  isDialler ? TrafficClass.CONTROL : null,
                  result));
    }

    void sendOutput(HandshakeSide receiver) {
      ByteBuf message = channel.readOutbound();
      receiver.receivedBytes.writeBytes(message.duplicate());
      receiver.channel.writeInbound(message);
    }
  }

  /** Appends frames to a stream, as {@link PeerConnection} does. */
  private record StreamNetwork(ByteBuf stream) implements Network {
    @Override
    public void registerAddress(NodeDescriptor node) {}

    @Override
    public VersionRange getProtocolVersions() {
      return VersionRange.SUPPORTED;
    }

    @Override
    public void requireProtocolVersion(int version) {}

    @Override
    public List<byte[]> computeMacs(byte[] message) {
      return new Secret().computeMacs(message);
    }

    @Override
    public boolean send(NodeId destination, TrafficClass trafficClass, Consumer<ByteBuf> writer) {
      return PeerConnection.appendFrame(stream, writer, Network.MAX_FRAME_BYTES);
    }
  }

  private static Hello createHello(String name) {
    var node = new NodeDescriptor(new NodeId(name), "127.0.0.1", 7400, "zone");
    return new Hello(node, 7, 8, TrafficClass.CONTROL, new byte[16], VersionRange.SUPPORTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedHandshakeNeverSucceeds(boolean isDialler) {
    var dialler = new HandshakeSide(true);
    var acceptor = new HandshakeSide(false);
    for (int i = 0; i < 2; i++) {
      dialler.sendOutput(acceptor);
      acceptor.sendOutput(dialler);
    }
    byte[] valid = ByteBufUtil.getBytes((isDialler ? dialler : acceptor).receivedBytes);
    assertThat(runHandshake(isDialler, valid)).isCompleted();

    Fuzzer.fuzzParser(
        List.of(valid),
        2_000,
        stream -> {
          boolean startsWithValid = Arrays.mismatch(stream, valid) == valid.length;
          assertThat(runHandshake(isDialler, stream).isCompletedExceptionally())
              .isEqualTo(!startsWithValid);
        });
  }

  private static CompletableFuture<Handshake.Result> runHandshake(
      boolean isDialler, byte[] stream) {
    var side = new HandshakeSide(isDialler);
    side.channel.writeInbound(Unpooled.copiedBuffer(stream));
    side.channel.finishAndReleaseAll();
    return side.result;
  }

  /** Otherwise the connection discards every later frame, and still acknowledges its input. */
  @Test
  void damagedFrameLengthClosesTheConnection() {
    try (var loop = new NettyEventLoop("fuzz", new Settings(Map.of()))) {
      ByteBuf stream = Unpooled.buffer();
      var messenger = new Messenger(new NodeId("self"), loop, new StreamNetwork(stream));
      messenger.send(new NodeId("peer"), TEXT, "first");
      messenger.send(new NodeId("peer"), TEXT, "second");

      for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
        EmbeddedChannel channel = createPeerChannel(loop, messenger);
        channel.writeInbound(stream.copy().setInt(0, stream.getInt(0) ^ (1 << bitIndex)));
        assertThat(channel.isOpen()).as("open, bitIndex=%d", bitIndex).isFalse();
      }
      assertThat(counters.corruptLengthCount).isEqualTo(Integer.SIZE);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deliversNothingAfterADamagedLengthWhileTheCloseIsDeferred() {
    try (var loop = new NettyEventLoop("fuzz", new Settings(Map.of()))) {
      ByteBuf stream = Unpooled.buffer();
      var messenger = new Messenger(new NodeId("self"), loop, new StreamNetwork(stream));
      messenger.send(new NodeId("peer"), TEXT, "first");
      List<String> receivedTexts = new ArrayList<>();
      messenger.register(TEXT, (sender, text) -> receivedTexts.add(text));
      for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
        var tls = new DeferredCloseHandler();
        EmbeddedChannel channel = createPeerChannel(loop, messenger);
        channel.pipeline().addFirst(tls);
        channel.writeInbound(stream.copy().setLong(0, stream.getLong(0) ^ (1L << bitIndex)));
        channel.writeInbound(stream.copy());
        assertThat(tls.isCloseRequested()).as("closed, bitIndex=%d", bitIndex).isTrue();
      }
      assertThat(receivedTexts).isEmpty();
    }
  }

  @Test
  void trafficInOneDirectionIsAcknowledgedWithinTheLowestTimeout() {
    try (var loop = new NettyEventLoop("fuzz", new Settings(Map.of()))) {
      var messenger = new Messenger(new NodeId("self"), loop, new StreamNetwork(Unpooled.buffer()));
      EmbeddedChannel senderChannel = createPeerChannel(loop, messenger);
      EmbeddedChannel receiverChannel = createPeerChannel(loop, messenger);
      PeerConnection sender = senderChannel.pipeline().get(PeerConnection.class);
      PeerConnection receiver = receiverChannel.pipeline().get(PeerConnection.class);
      List<Boolean> liveness = new ArrayList<>();
      for (int tickIndex = 0; tickIndex < 25; tickIndex++) {
        boolean isLinkUp = tickIndex < 20;
        TestSupport.runOnLoop(
            loop,
            () -> {
              while (isLinkUp && !senderChannel.outboundMessages().isEmpty()) {
                receiverChannel.writeInbound(senderChannel.<ByteBuf>readOutbound());
              }
              while (isLinkUp && !receiverChannel.outboundMessages().isEmpty()) {
                senderChannel.writeInbound(receiverChannel.<ByteBuf>readOutbound());
              }
              sender.sendFrame(frame -> frame.writeByte(0), Network.MAX_FRAME_BYTES);
              liveness.add(receiver.runTick(1_000) && sender.runTick(1_000));
            });
      }
      assertThat(liveness.subList(0, 20)).containsOnly(true);
      assertThat(liveness).endsWith(false);
    }
  }

  @Test
  void inputBufferGrowsOnceForALargeFrame() {
    try (var loop = new NettyEventLoop("fuzz", new Settings(Map.of()))) {
      var messenger = new Messenger(new NodeId("self"), loop, new StreamNetwork(Unpooled.buffer()));
      EmbeddedChannel channel = createPeerChannel(loop, messenger);
      int frameBytes = 20 << 20;
      ByteBuf input = Unpooled.buffer().writeInt(frameBytes).writeInt(~frameBytes);

      channel.writeInbound(input);

      assertThat(input.writableBytes()).isGreaterThanOrEqualTo(frameBytes);
    }
  }

  private EmbeddedChannel createPeerChannel(NettyEventLoop loop, Messenger messenger) {
    var channel = new EmbeddedChannel();
    var proofs = new SecretProofs(() -> SECRET, true, new byte[0], new byte[0]);
    proofs.createLocalProof();
    proofs.setRemoteProof(
        new SecretProofs(() -> SECRET, false, new byte[0], new byte[0]).createLocalProof());
    var handshake =
        new Handshake.Result(
            channel,
            createHello("peer"),
            createHello("peer"),
            VersionRange.SUPPORTED.max(),
            proofs);
    channel
        .pipeline()
        .addLast(new PeerConnection(loop, messenger, counters, handshake, new NodeId("peer")));
    return channel;
  }

  @Test
  void damagedStreamDeliversOnlyIntactFrames() {
    try (var loop = new NettyEventLoop("fuzz", new Settings(Map.of()))) {
      ByteBuf stream = Unpooled.buffer();
      var messenger = new Messenger(new NodeId("self"), loop, new StreamNetwork(stream));
      List<String> sentTexts = List.of("first", "", "x".repeat(200));
      for (String text : sentTexts) {
        messenger.send(new NodeId("peer"), TEXT, text);
        stream.writeInt(0).writeInt(-1);
      }
      List<String> receivedTexts = new ArrayList<>();
      messenger.register(TEXT, (sender, text) -> receivedTexts.add(text));

      Fuzzer.fuzzParser(
          List.of(ByteBufUtil.getBytes(stream)),
          2_000,
          bytes -> {
            EmbeddedChannel channel = createPeerChannel(loop, messenger);
            channel.writeInbound(Unpooled.copiedBuffer(bytes));
            channel.finishAndReleaseAll();
          });

      assertThat(receivedTexts).hasSameElementsAs(sentTexts);
      assertThat(loop.getFailure()).isNotDone();
    }
  }
}
