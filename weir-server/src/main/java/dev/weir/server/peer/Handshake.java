package dev.weir.server.peer;

import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.server.config.Secret;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication at the start of a peer connection.
 *
 * <p>The dialler and then the acceptor send a {@link Hello}; in the same order, each sends its
 * {@link SecretProofs proof}. The acceptor so gives an unauthenticated dialler nothing to test
 * guesses of the secret against. Each message is: magic (4 bytes), handshake version (2), length
 * (2), body. The proofs cover the hellos, and so the negotiation of the protocol version.
 *
 * <p>Thread ownership: the event loop only.
 */
final class Handshake extends ByteToMessageDecoder {
  /** The two hellos of an authenticated connection. The receiver must replace this handler. */
  record Result(
      Channel channel, Hello remote, Hello dialler, int protocolVersion, SecretProofs proofs) {}

  /** The remote side was reached, but TLS or one of this side's checks failed. */
  static final class RefusedException extends Exception {
    private static final long serialVersionUID = 1L;

    RefusedException(Throwable cause) {
      super(cause.getMessage(), cause);
    }
  }

  private static final int MAGIC = 0x57454952; // "WEIR"

  /** Never changes again. Lower values are the protocol versions of nodes that cannot negotiate. */
  private static final int HANDSHAKE_VERSION = 4;

  private static final int HEADER_BYTES = 8;

  private final Supplier<Secret> secret;
  private final Function<TrafficClass, Hello> helloFactory;
  private final Consumer<Hello> validator;
  private final Consumer<Hello> clusterValidator;
  private final @Nullable TrafficClass dialledClass;
  private final CompletableFuture<Result> result;
  private byte[] localBytes = new byte[0];
  private byte[] remoteBytes = new byte[0];
  private int protocolVersion;
  private @Nullable SecretProofs proofs;

  /**
   * @param validator throws {@link OperationException} to refuse the remote side's hello
   * @param clusterValidator the same, but only after both sides have been authenticated
   * @param dialledClass null on the accepting side
   * @param result completes inside the read of the last message; a caller may fail it earlier
   */
  Handshake(
      Supplier<Secret> secret,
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
    if (version != HANDSHAKE_VERSION) {
      throw new OperationException(
          ("the remote node runs a release with peer protocol version %d, which is incompatible"
                  + " with version %d; stop all nodes, then start them all with the newer release")
              .formatted(version, HANDSHAKE_VERSION));
    }
    int bodyLength = input.getUnsignedShort(startIndex + 6);
    if (input.isReadable(HEADER_BYTES + bodyLength)) {
      byte[] body = new byte[bodyLength];
      input.skipBytes(HEADER_BYTES).readBytes(body);
      if (proofs == null) {
        handleHello(context, body);
      } else {
        handleProof(context, proofs, body);
      }
    }
  }

  private void handleHello(ChannelHandlerContext context, byte[] body) {
    Hello remote = Hello.CODEC.fromBytes(body);
    remoteBytes = body;
    boolean isDialler = dialledClass != null;
    if (!isDialler) {
      // First, so that the dialler can report a failed negotiation too.
      sendHello(context, remote.trafficClass());
    }
    protocolVersion =
        Hello.CODEC.fromBytes(localBytes).versions().negotiateVersion(remote.versions());
    proofs = new SecretProofs(secret, isDialler, localBytes, remoteBytes);
    if (isDialler) {
      validator.accept(remote);
      sendMessage(context, proofs.createLocalProof());
    }
  }

  private void handleProof(ChannelHandlerContext context, SecretProofs proofs, byte[] remoteProof) {
    boolean isDialler = dialledClass != null;
    proofs.setRemoteProof(remoteProof);
    if (!proofs.isRemoteProofValid()) {
      throw new OperationException("the remote side has a different peer secret");
    }
    Hello remote = Hello.CODEC.fromBytes(remoteBytes);
    validator.accept(remote);
    if (!isDialler) {
      sendMessage(context, proofs.createLocalProof());
    }
    clusterValidator.accept(remote);
    Hello dialler = isDialler ? Hello.CODEC.fromBytes(localBytes) : remote;
    result.complete(new Result(context.channel(), remote, dialler, protocolVersion, proofs));
  }

  private void sendHello(ChannelHandlerContext context, TrafficClass trafficClass) {
    localBytes = Hello.CODEC.toBytes(helloFactory.apply(trafficClass));
    sendMessage(context, localBytes);
  }

  private static void sendMessage(ChannelHandlerContext context, byte[] body) {
    ByteBuf message = context.alloc().buffer().writeInt(MAGIC).writeShort(HANDSHAKE_VERSION);
    context.writeAndFlush(message.writeShort(body.length).writeBytes(body));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    String likelyCause =
        proofs == null
            ? "a different TLS setting, or a release with peer protocol version 3, whose nodes"
                + " must all be stopped for the upgrade"
            : "a different peer secret";
    result.completeExceptionally(
        new OperationException(
            "the remote side closed the connection during the handshake; its log has the cause,"
                + " such as "
                + likelyCause));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable failure = cause.getCause() == null ? cause : cause.getCause();
    result.completeExceptionally(
        cause instanceof DecoderException ? new RefusedException(failure) : failure);
  }
}
