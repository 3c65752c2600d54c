package dev.weir.server.http;

import dev.weir.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.compression.JdkZlibDecoder;
import io.netty.handler.codec.compression.ZlibWrapper;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Decompresses a request's body in small steps. Failures are {@link HttpError}s. */
final class GzipDecoder {
  private static final int STEP_INPUT_BYTES = 256;

  /** Deflate expands by at most 1,032, and a step can finish a symbol of the previous one. */
  static final int MAX_STEP_OUTPUT_BYTES = (STEP_INPUT_BYTES + 8) * 1_032;

  // Telemetry compresses by 3 to 30, and a run of one byte by 1,000.
  private static final int MAX_RATIO = 200;
  private static final long UNCHECKED_OUTPUT_BYTES = 16 << 20;

  /** Netty's own support for several members cannot tell a truncated one from the end. */
  private final class MemberDecoder extends JdkZlibDecoder {
    MemberDecoder() {
      super(ZlibWrapper.GZIP, /* maxAllocation= */ 0);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws Exception {
      super.decode(context, input, output);
      isInMember = !isClosed();
      if (isClosed()) {
        output.forEach(channel.inboundMessages()::add);
        output.clear();
        context.pipeline().replace(this, null, new MemberDecoder());
      }
    }
  }

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private boolean isInMember;
  private long inputBytes;
  private long outputBytes;

  GzipDecoder() {
    channel.config().setAllocator(UnpooledByteBufAllocator.DEFAULT);
    channel.pipeline().addLast(new MemberDecoder());
  }

  /** Reads a part of {@code input}, which yields at most {@link #MAX_STEP_OUTPUT_BYTES}. */
  void decodeStep(ByteBuf input, Consumer<ByteBuffer> receiver) {
    int stepBytes = Math.min(STEP_INPUT_BYTES, input.readableBytes());
    inputBytes += stepBytes;
    try {
      channel.writeInbound(input.readRetainedSlice(stepBytes));
    } catch (DecoderException e) {
      throw HttpError.createBadRequest("the body is not valid gzip: " + e.getMessage());
    }
    for (ByteBuf output; (output = channel.readInbound()) != null; output.release()) {
      outputBytes += output.readableBytes();
      receiver.accept(output.nioBuffer());
    }
    if (outputBytes > UNCHECKED_OUTPUT_BYTES + MAX_RATIO * inputBytes) {
      throw HttpError.of(
          ErrorCode.TOOLARGE, "the gzip body expands by more than a factor of " + MAX_RATIO);
    }
  }

  void checkEnd() {
    if (isInMember) {
      throw HttpError.createBadRequest("the gzip body is truncated");
    }
  }

  void close() {
    channel.close();
    channel.releaseInbound();
  }
}
