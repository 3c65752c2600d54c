package dev.weir.server.peer;

import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.server.config.Secret;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication at the start of a peer connection.
 *
 * <p>The dialler and then the acceptor send a {@link Hello}; in the same order, each sends the HMAC
 * of its role and both hellos. The acceptor so gives an unauthenticated dialler nothing to test
 * guesses of the secret against. Each message is: magic (4 bytes), protocol version (2), length
 * (2), body.
 *
 * <p>Thread ownership: the event loop only.
 */
final class Handshake extends ByteToMessageDecoder {
  /** The two hellos of an authenticated connection. The receiver must replace this handler. */
  record Result(Channel channel, Hello remote, Hello dialler) {}

  private static final int MAGIC = 0x57454952; // "WEIR"
  private static final int PROTOCOL_VERSION = 3;
  private static final int HEADER_BYTES = 8;

  private final Secret secret;
  private final Function<TrafficClass, Hello> helloFactory;
  private final Consumer<Hello> validator;
  private final Consumer<Hello> clusterValidator;
  private final @Nullable TrafficClass dialledClass;
  private final CompletableFuture<Result> result;
  private byte[] localBytes = new byte[0];
  private byte[] remoteBytes = new byte[0];

  /**
   * @param validator throws {@link OperationException} to refuse the remote side's hello
   * @param clusterValidator the same, but only after both sides have been authenticated
   * @param dialledClass null on the accepting side
   * @param result completes inside the read of the last message; a caller may fail it earlier
   */
  Handshake(
      Secret secret,
      Function<TrafficClass, Hello> helloFactory,
      Consumer<Hello> validator,
      Consumer<Hello> clusterValidator,
      @Nullable TrafficClass dialledClass,
      CompletableFuture<Result> result) {
    this.secret = secret;
    this.helloFactory = helloFactory;
    this.validator = validator;
    this.clusterValidator = clusterValidator;
    this.dialledClass = dialledClass;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialledClass != null) {
      sendHello(context, dialledClass);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (result.isDone() || !input.isReadable(HEADER_BYTES)) {
      return;
    }
    int startIndex = input.readerIndex();
    if (input.getInt(startIndex) != MAGIC) {
      throw new OperationException("the remote side does not speak the peer protocol, or uses TLS");
    }
    int version = input.getUnsignedShort(startIndex + 4);
    if (version != PROTOCOL_VERSION) {
      throw new OperationException(
          "the remote protocol version is " + version + ", expected " + PROTOCOL_VERSION);
    }
    int bodyLength = input.getUnsignedShort(startIndex + 6);
    if (input.isReadable(HEADER_BYTES + bodyLength)) {
      byte[] body = new byte[bodyLength];
      input.skipBytes(HEADER_BYTES).readBytes(body);
      if (remoteBytes.length == 0) {
        handleHello(context, body);
      } else {
        handleProof(context, body);
      }
    }
  }

  private void handleHello(ChannelHandlerContext context, byte[] body) {
    Hello remote = Hello.CODEC.fromBytes(body);
    remoteBytes = body;
    if (dialledClass == null) {
      sendHello(context, remote.trafficClass());
    } else {
      validator.accept(remote);
      sendMessage(context, computeProof(true));
    }
  }

  private void handleProof(ChannelHandlerContext context, byte[] proof) {
    boolean isDialler = dialledClass != null;
    if (!MessageDigest.isEqual(proof, computeProof(!isDialler))) {
      throw new OperationException("the remote side has a different peer secret");
    }
    Hello remote = Hello.CODEC.fromBytes(remoteBytes);
    validator.accept(remote);
    if (!isDialler) {
      sendMessage(context, computeProof(false));
    }
    clusterValidator.accept(remote);
    Hello dialler = isDialler ? Hello.CODEC.fromBytes(localBytes) : remote;
    result.complete(new Result(context.channel(), remote, dialler));
  }

  private byte[] computeProof(boolean isFromDialler) {
    byte[] role = {(byte) (isFromDialler ? 1 : 2)};
    // The inner MACs have a fixed length, so no byte can move from one hello to the other.
    byte[] local = secret.computeMac(localBytes);
    byte[] remote = secret.computeMac(remoteBytes);
    return dialledClass != null
        ? secret.computeMac(role, local, remote)
        : secret.computeMac(role, remote, local);
  }

  private void sendHello(ChannelHandlerContext context, TrafficClass trafficClass) {
    localBytes = Hello.CODEC.toBytes(helloFactory.apply(trafficClass));
    sendMessage(context, localBytes);
  }

  private static void sendMessage(ChannelHandlerContext context, byte[] body) {
    ByteBuf message = context.alloc().buffer().writeInt(MAGIC).writeShort(PROTOCOL_VERSION);
    context.writeAndFlush(message.writeShort(body.length).writeBytes(body));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    result.completeExceptionally(
        new OperationException(
            "the remote side closed the connection during the handshake; its log has the cause"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.completeExceptionally(cause.getCause() == null ? cause : cause.getCause());
  }
}
