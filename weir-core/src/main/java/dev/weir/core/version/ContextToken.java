package dev.weir.core.version;

import dev.weir.core.codec.Wire;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The opaque context that a read returns and a write presents.
 *
 * <p>Layout, in unpadded base64url: format version (1 byte), version vector, [signature (8 bytes)],
 * checksum (8 bytes). The checksum also covers the cluster id and the key, so a foreign token is
 * refused. Only a vector that could cover future writes has the signature.
 */
public final class ContextToken {
  /**
   * A decoded token.
   *
   * @param isTrusted false if {@code context} needs {@link VersionVector#verifyAgainst}
   * @param lacksBounds true for format 1, which also needs {@link VersionVector#adoptEntries}
   */
  public record Decoded(VersionVector context, boolean isTrusted, boolean lacksBounds) {
    public Decoded(VersionVector context, boolean isTrusted) {
      this(context, isTrusted, /* lacksBounds= */ false);
    }
  }

  private static final int FORMAT_VERSION = 2;

  /** Separates these signatures from other uses of the secret. */
  private static final byte[] SIGNATURE_PREFIX = "weir context".getBytes(StandardCharsets.US_ASCII);

  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private ContextToken() {}

  /** Returns the token in ASCII, without a signature. */
  public static byte[] encode(long clusterId, Key key, VersionVector context) {
    return finishToken(clusterId, key, encodeBody(context));
  }

  /** Returns the token in ASCII. */
  public static byte[] encodeSigned(
      long clusterId, Key key, VersionVector context, ContextSigner signer) {
    ByteBuf output = encodeBody(context);
    if (context.canCoverFutureWrites()) {
      output.writeBytes(computeSignatures(clusterId, key, output, signer).get(0));
    }
    return finishToken(clusterId, key, output);
  }

  private static ByteBuf encodeBody(VersionVector context) {
    ByteBuf output = Wire.createBuffer(64);
    output.writeByte(FORMAT_VERSION);
    KeyStateCodec.encodeVector(context, output);
    return output;
  }

  private static List<byte[]> computeSignatures(
      long clusterId, Key key, ByteBuf body, ContextSigner signer) {
    ByteBuf message = Wire.createBuffer(128).writeBytes(SIGNATURE_PREFIX).writeLong(clusterId);
    Key.CODEC.encode(key, message);
    message.writeBytes(body, 0, body.writerIndex());
    return signer.computeMacs(ByteBufUtil.getBytes(message)).stream()
        .map(mac -> Arrays.copyOf(mac, Long.BYTES))
        .toList();
  }

  private static byte[] finishToken(long clusterId, Key key, ByteBuf output) {
    output.writeLong(computeChecksum(clusterId, key, output.array(), output.writerIndex()));
    return ENCODER.encode(ByteBufUtil.getBytes(output));
  }

  /**
   * Returns the dots that a write stamped {@code timestampMs} replaces.
   *
   * @throws IllegalArgumentException if {@code token} is damaged or not from a read of {@code key}
   */
  public static Decoded decode(
      long clusterId, Key key, byte[] token, long timestampMs, ContextSigner signer) {
    byte[] bytes = Base64.getUrlDecoder().decode(token);
    ByteBuf input = Wire.wrapBytes(bytes);
    int bodyLength = bytes.length - Long.BYTES;
    // The decoder ignores the unused bits of the last character, so compare the re-encoded text.
    if (bodyLength < 1
        || !Arrays.equals(token, ENCODER.encode(bytes))
        || input.getLong(bodyLength) != computeChecksum(clusterId, key, bytes, bodyLength)) {
      throw new IllegalArgumentException("checksum mismatch");
    }
    VersionVector context = decodeBody(input.writerIndex(bodyLength), timestampMs);
    for (Coverage coverage : context.coverages) {
      KeyStateCodec.requireValid(
          coverage.actor().id().length <= Limits.MAX_WRITER_BYTES, "actor length");
    }
    if (bytes[0] != FORMAT_VERSION && !context.isEmpty()) {
      return new Decoded(context, /* isTrusted= */ false, /* lacksBounds= */ true);
    }
    if (!context.canCoverFutureWrites()) {
      return new Decoded(context, true);
    }
    byte[] signature = ByteBufUtil.getBytes(input);
    return new Decoded(
        context,
        computeSignatures(clusterId, key, input.slice(0, input.readerIndex()), signer).stream()
            .anyMatch(expected -> MessageDigest.isEqual(expected, signature)));
  }

  private static VersionVector decodeBody(ByteBuf input, long timestampMs) {
    int formatVersion = input.readByte();
    try {
      return switch (formatVersion) {
        case 1 -> Format1.decodeVector(input, timestampMs, KeyStateCodec.NO_ENTRY_LIMIT);
        case FORMAT_VERSION -> KeyStateCodec.decodeVector(input).removeLifetimes();
        default -> throw new IllegalArgumentException("unknown formatVersion=" + formatVersion);
      };
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("truncated version vector", e);
    }
  }

  static long computeChecksum(long clusterId, Key key, byte[] bytes, int length) {
    return Key.HASHER.hashLongLongLongToLong(
        clusterId, key.getHash(), Key.HASHER.hashBytesToLong(bytes, 0, length));
  }
}
