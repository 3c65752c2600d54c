package dev.weir.server.peer;

import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.server.config.Secret;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.loop.OutputBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One authenticated TCP connection, which carries frames in both directions.
 *
 * <p>A frame is a 4-byte length, its complement and that many bytes. The complement exposes a
 * damaged length at once, which the frame's checksum cannot. The length 0 alone is an
 * acknowledgement, sent when input has arrived and nothing else went back for a whole tick; -1 asks
 * for one; -2 precedes a 1-byte count and that many MACs of a new {@link SecretProofs proof}.
 * Output that stays unanswered therefore means a dead connection, long before TCP would say so.
 * Time is counted in ticks, so a pause of this process expires nothing.
 *
 * <p>Thread ownership: the event loop only.
 */
final class PeerConnection extends ByteToMessageDecoder {
  static final long TICK_MS = 250;

  private static final int ACKNOWLEDGEMENT = 0;
  private static final int PING = -1;
  private static final int PROOF = -2;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final long IDLE_CLOSE_TICK_COUNT = 120_000 / TICK_MS;

  private final NettyEventLoop loop;
  private final Messenger messenger;
  private final PeerCounters counters;
  private final Channel channel;
  private final Hello remote;
  private final NodeId peerId;
  private final byte[] diallerNonce;
  private final boolean isBackground;
  private final int protocolVersion;
  private final SecretProofs proofs;
  private final OutputBuffer output;
  private long countedBytes;
  private boolean isClosed;
  private boolean isAwaitingInput;
  private boolean isAcknowledgementPending;
  private int unacknowledgedTickCount;
  private long unansweredTickCount;
  private long idleTickCount;
  private long ageTickCount;
  private String closeReason = "closed by the remote side";

  PeerConnection(
      NettyEventLoop loop,
      Messenger messenger,
      PeerCounters counters,
      Handshake.Result handshake,
      NodeId peerId) {
    this.peerId = peerId;
    this.loop = loop;
    this.messenger = messenger;
    this.counters = counters;
    channel = handshake.channel();
    remote = handshake.remote();
    diallerNonce = handshake.dialler().nonce();
    isBackground = handshake.dialler().trafficClass() == TrafficClass.BACKGROUND;
    protocolVersion = handshake.protocolVersion();
    proofs = handshake.proofs();
    output = new OutputBuffer(loop, channel, this::releaseOutput);
    // Under load most reads end inside a frame. After Netty's default of 16 such reads, the input
    // buffer has outgrown the allocator's pool and takes new memory.
    setDiscardAfterReads(1);
  }

  private void releaseOutput(int byteCount) {
    counters.sentBytes += byteCount;
    countPendingBytes();
  }

  private void countPendingBytes() {
    counters.pendingBytes += output.getPendingBytes() - countedBytes;
    countedBytes = output.getPendingBytes();
  }

  /** Appends one whole frame or nothing, also on an exception. Returns false if it is too large. */
  static boolean appendFrame(ByteBuf buffer, Consumer<ByteBuf> frameWriter, int maxFrameBytes) {
    int startIndex = buffer.writerIndex();
    try {
      frameWriter.accept(buffer.writeLong(0));
    } catch (RuntimeException e) {
      buffer.writerIndex(startIndex);
      throw e;
    }
    int length = buffer.writerIndex() - startIndex - HEADER_BYTES;
    if (length > maxFrameBytes) {
      buffer.writerIndex(startIndex).capacity(startIndex);
      return false;
    }
    buffer.setInt(startIndex, length).setInt(startIndex + Integer.BYTES, ~length);
    return true;
  }

  boolean sendFrame(Consumer<ByteBuf> frameWriter, int maxFrameBytes) {
    boolean isAppended = appendFrame(output.startMessage(), frameWriter, maxFrameBytes);
    finishOutput();
    return isAppended;
  }

  /** Sends frames that {@link #appendFrame} has put into {@code frames}. */
  void sendFrames(ByteBuf frames) {
    output.startMessage().writeBytes(frames);
    finishOutput();
  }

  /** Makes {@link #runTick} find out whether the remote side is still there. */
  void sendPing() {
    output.startMessage().writeInt(PING);
    finishOutput();
  }

  private void finishOutput() {
    isAwaitingInput = true;
    unacknowledgedTickCount = 0;
    isAcknowledgementPending = false;
    idleTickCount = 0;
    output.finishMessage();
    countPendingBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    loop.runWithCachedTime(() -> receiveFrames(input));
  }

  private void receiveFrames(ByteBuf input) {
    isAwaitingInput = false;
    unansweredTickCount = 0;
    while (input.isReadable(Integer.BYTES) && !isClosed && channel.isOpen()) {
      int length = input.getInt(input.readerIndex());
      if (length < PROOF || length > Network.MAX_FRAME_BYTES) {
        counters.corruptLengthCount++;
        close("invalid frame length " + length);
        return;
      }
      if (length != ACKNOWLEDGEMENT) {
        isAcknowledgementPending = true;
        idleTickCount = 0;
      }
      if (length == PROOF) {
        if (!tryReceiveProof(input)) {
          return;
        }
      } else if (length <= 0) {
        input.skipBytes(Integer.BYTES);
      } else if (!input.isReadable(HEADER_BYTES)) {
        return;
      } else if (input.getInt(input.readerIndex() + Integer.BYTES) != ~length) {
        counters.corruptLengthCount++;
        close("damaged frame length " + length);
      } else if (input.isReadable(HEADER_BYTES + length)) {
        receiveFrame(input.skipBytes(HEADER_BYTES).readSlice(length));
      } else {
        // Growing in steps would copy a large frame many times, and block the loop meanwhile.
        input.ensureWritable(HEADER_BYTES + length - input.readableBytes(), /* force= */ false);
        return;
      }
    }
  }

  /** Returns false if the proof is incomplete. */
  private boolean tryReceiveProof(ByteBuf input) {
    int headerBytes = Integer.BYTES + 1;
    if (!input.isReadable(headerBytes)) {
      return false;
    }
    int proofBytes = input.getUnsignedByte(input.readerIndex() + Integer.BYTES) * Secret.MAC_BYTES;
    if (!input.isReadable(headerBytes + proofBytes)) {
      return false;
    }
    proofs.setRemoteProof(ByteBufUtil.getBytes(input.skipBytes(headerBytes).readSlice(proofBytes)));
    checkRemoteProof();
    return true;
  }

  private void checkRemoteProof() {
    if (!proofs.isRemoteProofValid()) {
      close("the two nodes no longer share a value of the peer secret");
    }
  }

  private void renewProof() {
    checkRemoteProof();
    if (!isClosed) {
      byte[] proof = proofs.createLocalProof();
      output
          .startMessage()
          .writeInt(PROOF)
          .writeByte(proof.length / Secret.MAC_BYTES)
          .writeBytes(proof);
      finishOutput();
    }
  }

  private void receiveFrame(ByteBuf frame) {
    counters.receivedFrameCount++;
    counters.receivedBytes += HEADER_BYTES + frame.readableBytes();
    if (!isBackground) {
      deliverFrame(frame);
      return;
    }
    // The senders' windows bound the retained frames.
    frame.retain();
    loop.executeBackground(
        () -> {
          deliverFrame(frame);
          frame.release();
        });
  }

  private void deliverFrame(ByteBuf frame) {
    try {
      messenger.receive(peerId, frame);
    } catch (RuntimeException | Error e) {
      loop.fail(e);
      close("internal error");
    }
  }

  /** Returns false if output has stayed unanswered for more than {@code timeoutMs}. */
  boolean runTick(long timeoutMs) {
    ageTickCount++;
    if (proofs.isLocalProofStale()) {
      renewProof();
    }
    unacknowledgedTickCount = isAcknowledgementPending ? unacknowledgedTickCount + 1 : 0;
    if (unacknowledgedTickCount > 1) {
      unacknowledgedTickCount = 0;
      isAcknowledgementPending = false;
      output.startMessage().writeInt(ACKNOWLEDGEMENT);
      output.finishMessage();
    }
    if (++idleTickCount > IDLE_CLOSE_TICK_COUNT) {
      close("idle");
    }
    return !isAwaitingInput || ++unansweredTickCount * TICK_MS <= timeoutMs;
  }

  /**
   * Returns whether this connection should stay in use although {@code newer} was established. If
   * both nodes dialled at once, both choose the same one, so that replies carry TCP's
   * acknowledgements. Otherwise the remote side dialled because it considers this one dead.
   */
  boolean takesPrecedenceOver(PeerConnection newer) {
    return ageTickCount <= 2 && Arrays.compare(diallerNonce, newer.diallerNonce) > 0;
  }

  /** Returns false for a connection that either side may have closed for being idle. */
  boolean wasRecentlyUsed() {
    return idleTickCount < IDLE_CLOSE_TICK_COUNT / 2;
  }

  long getPendingBytes() {
    return output.getPendingBytes();
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  /** Returns the remote node's name, or its process id beside its successor. */
  NodeId getPeerId() {
    return peerId;
  }

  Hello getRemote() {
    return remote;
  }

  String getCloseReason() {
    return closeReason;
  }

  void close(String reason) {
    if (!isClosed && channel.isOpen()) {
      closeReason = reason;
    }
    isClosed = true;
    channel.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }
}
