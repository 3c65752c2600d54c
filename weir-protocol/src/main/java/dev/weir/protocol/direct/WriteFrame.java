package dev.weir.protocol.direct;

/**
 * The format of the argument of {@code DIRECT.WRITE}: the {@link FrameRecord}s for one node, which
 * share one admission and one {@link WriteFrameReply} (journal/write-frames.md).
 *
 * <pre>
 * frame  = recordCount:u8 plainPageCount:u8 record*
 * record = flags:varint
 *          [stampMs:delta horizonMs:delta wallMs:delta]   HAS_TIME, else the previous time
 *          [fallbackHash:i32]                             HAS_FALLBACK
 *          [replicaCount:u8 replicaHash:i32*]             HAS_REPLICAS
 *          sharedKeyBytes:u8 keySuffix:bytes
 *          [sharedKeyBytes:u8 keySuffix:bytes]            HAS_LATEST_KEY
 *          [writerPrefix:bytes]                           HAS_WRITER, else the previous prefix
 *          [epoch:varint]                                 HAS_EPOCH
 *          sequence:delta
 *          [ttlSeconds:varint]                            HAS_TTL
 *          [plainBytes:varint]                            IS_COMPRESSED
 *          [value:bytes]                                  unless IS_DELETE
 * bytes  = length:varint byte*
 * </pre>
 *
 * <p>A {@code delta} is the zigzag varint of the difference from the previous record, or from 0.
 * The key starts with {@code sharedKeyBytes} of the previous record's key, and the latest key with
 * those of its own record's key. No frame depends on another, so a node can shed one without
 * decoding it.
 *
 * <p>A compressed value is a {@link CompressedValue} of the dictionary that the connection last
 * sent. All {@code plainBytes} together fit in {@code plainPageCount} times 4 KiB, so that a node
 * can reserve them before it decodes the frame.
 *
 * <p>A flag that is not defined here is an error. Bit 10 is reserved for a low priority.
 */
public final class WriteFrame {
  /** The argument of {@code DIRECT.CLOCK}. A node gives no sample for another version. */
  public static final String PROTOCOL_VERSION = "2";

  public static final int MAX_RECORD_COUNT = 255;

  static final int PAGE_BYTES = 4096;
  static final int MAX_TOTAL_PLAIN_BYTES = 255 * PAGE_BYTES;
  static final int MAX_SHARED_KEY_BYTES = 255;
  static final int MAX_REPLICA_COUNT = 3;

  static final int HAS_TIME = 1;
  static final int HAS_FALLBACK = 1 << 1;
  static final int HAS_REPLICAS = 1 << 2;
  static final int HAS_WRITER = 1 << 3;

  /** The writer is its prefix followed by the key's hash tag, as in {@code vehicle-17}. */
  static final int WRITER_ENDS_WITH_TAG = 1 << 4;

  static final int HAS_TTL = 1 << 5;
  static final int IS_COMPRESSED = 1 << 6;
  static final int HAS_EPOCH = 1 << 7;
  static final int IS_DELETE = 1 << 8;
  static final int HAS_LATEST_KEY = 1 << 9;

  static final int DEFINED_FLAGS =
      HAS_TIME
          | HAS_FALLBACK
          | HAS_REPLICAS
          | HAS_WRITER
          | WRITER_ENDS_WITH_TAG
          | HAS_TTL
          | IS_COMPRESSED
          | HAS_EPOCH
          | IS_DELETE
          | HAS_LATEST_KEY;

  /** What precedes the first record. */
  static final DirectTime INITIAL_TIME = new DirectTime(0, 0, 0);

  static final byte[] NO_BYTES = {};

  private WriteFrame() {}

  /** Returns the number of records that {@code frame} declares, without validating it. */
  public static int getRecordCount(byte[] frame) {
    return frame.length == 0 ? 0 : Byte.toUnsignedInt(frame[0]);
  }

  /** Returns the most bytes that the decoder can decompress from {@code frame}. */
  public static int getTotalPlainBytes(byte[] frame) {
    return frame.length < 2 ? 0 : Byte.toUnsignedInt(frame[1]) * PAGE_BYTES;
  }
}
