package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.direct.ValueCompressor;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the node of one connection the current dictionary, with {@code DIRECT.DICTIONARY}.
 *
 * <p>Invariant: a compressed value is sent only if the node has confirmed the latest offer, and
 * that offer had the value's dictionary. The node handles commands in order, so it then has that
 * dictionary. Event loop only.
 */
final class DictionaryOffer implements OutboundRequest.Encodable {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private @Nullable ValueCompressor offered;
  private boolean isPending;
  private boolean isConfirmed;
  private long retryNanos;

  boolean isConfirmed(ValueCompressor compressor) {
    return isConfirmed && offered == compressor;
  }

  /** Returns whether the caller must send this request now. */
  boolean tryStartOffer(ValueCompressor compressor, long nowNanos) {
    if (isPending || (offered == compressor && (isConfirmed || nowNanos - retryNanos < 0))) {
      return false;
    }
    offered = compressor;
    isPending = true;
    isConfirmed = false;
    retryNanos = nowNanos + RETRY_DELAY_NANOS;
    return true;
  }

  void handleReply(Reply reply) {
    isPending = false;
    isConfirmed = reply instanceof Reply.SimpleString;
  }

  @Override
  public void encode(ByteBuf output) {
    RespWriter.writeArrayHeader(output, 2);
    RespWriter.writeBulkString(output, "DIRECT.DICTIONARY");
    RespWriter.writeBulkString(output, Objects.requireNonNull(offered).getDictionary());
  }

  @Override
  public int getWeightBytes() {
    return OVERHEAD_BYTES + ValueCompressor.MAX_DICTIONARY_BYTES;
  }
}
