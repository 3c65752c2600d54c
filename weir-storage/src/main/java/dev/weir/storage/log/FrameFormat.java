package dev.weir.storage.log;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of segments. Integers are big-endian.
 *
 * <pre>
 * segment = commit*           each commit starts at a multiple of 4096
 * commit  = header frame* zero-padding
 * header  = frame with payload {formatVersion:u8 sequence:i64 commitBytes:i32}
 * frame   = checksum:i32 payloadBytes:i32 payload
 * </pre>
 *
 * <p>The checksum is the payload's CRC32C XOR a hash of the store's salt, the frame's address and
 * its length. A frame is therefore valid only at the address where this store wrote it: stale data
 * in a recycled file, a misdirected write and a frame embedded in a value all fail the check.
 */
public record FrameFormat(long salt) {
  public static final int FRAME_HEADER_BYTES = 8;
  static final int COMMIT_PAYLOAD_BYTES = 13;
  static final int COMMIT_HEADER_BYTES = FRAME_HEADER_BYTES + COMMIT_PAYLOAD_BYTES;
  static final byte FORMAT_VERSION = 1;

  /** Returns the 8 header bytes of a frame at {@code address}. */
  long encodeHeader(long address, int payloadBytes, int crc) {
    int mask = Hashing.komihash5_0().hashLongLongLongToInt(salt, address, payloadBytes);
    return (long) (crc ^ mask) << 32 | payloadBytes;
  }

  /**
   * Returns the size of the frame whose header is at {@code index}, or {@code maxBytes} if the
   * header gives no size up to that.
   */
  public static int getFrameBytes(byte[] source, int index, int maxBytes) {
    int payloadBytes = ByteBuffer.wrap(source).getInt(index + Integer.BYTES);
    return payloadBytes > 0 && payloadBytes < maxBytes - FRAME_HEADER_BYTES
        ? FRAME_HEADER_BYTES + payloadBytes
        : maxBytes;
  }

  /** Returns whether the remaining bytes of {@code frame} are the frame of {@code address}. */
  public boolean isValid(long address, ByteBuffer frame) {
    int payloadBytes = frame.remaining() - FRAME_HEADER_BYTES;
    if (payloadBytes <= 0) {
      return false;
    }
    var crc = new CRC32C();
    crc.update(frame.slice(frame.position() + FRAME_HEADER_BYTES, payloadBytes));
    return frame.getLong(frame.position())
        == encodeHeader(address, payloadBytes, (int) crc.getValue());
  }
}
