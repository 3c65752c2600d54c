package dev.weir.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.bench.payload.Payload;
import dev.weir.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One worker's vehicles, and the keys and values derived from them. Immutable.
 *
 * <p>Every key of a vehicle has the vehicle id as its hash tag. It also contains the run id.
 *
 * <p>A put with {@code LATEST} is two entries of the {@link WriteLog}: that of its history key,
 * whose index is the sequence, and then that of its latest key.
 */
public final class KeySpace {
  private static final int INDEX_DIGIT_COUNT = 10;
  private static final byte[] LATEST_SUFFIX = ":latest".getBytes(US_ASCII);
  private static final byte[] SHARED_SUFFIX = ":shared".getBytes(US_ASCII);

  final boolean usesLatestOption;

  private final String keyPrefix;
  private final Payload payload;
  private final int[] vehicleIds;
  private final char[] slots;

  public KeySpace(String runId, int[] vehicleIds, Payload payload) {
    this(runId, vehicleIds, payload, /* usesLatestOption= */ false);
  }

  public KeySpace(String runId, int[] vehicleIds, Payload payload, boolean usesLatestOption) {
    this.usesLatestOption = usesLatestOption;
    keyPrefix = "bench:" + runId + ":{";
    this.payload = payload;
    this.vehicleIds = vehicleIds.clone();
    slots = new char[vehicleIds.length];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = (char) computeSlot(vehicleIds[index]);
    }
  }

  public static int computeSlot(int vehicleId) {
    return Slots.getSlot(Integer.toString(vehicleId).getBytes(US_ASCII));
  }

  public int getValueSize() {
    return payload.getNominalSize();
  }

  public int getVehicleCount() {
    return vehicleIds.length;
  }

  public int getSlot(int vehicleIndex) {
    return slots[vehicleIndex];
  }

  /** {@code writeIndex} is part of a {@link KeyKind#HISTORY} key only. */
  public byte[] getKey(KeyKind kind, int vehicleIndex, long writeIndex) {
    int id = vehicleIds[vehicleIndex];
    String key =
        switch (kind) {
          case LATEST -> keyPrefix + id + "}:latest";
          case HISTORY -> keyPrefix + id + "}:" + formatIndex(writeIndex);
          case SHARED -> keyPrefix + id + "}:shared";
        };
    return key.getBytes(US_ASCII);
  }

  /** Returns a glob that matches the keys of all workers of this run. */
  public String getGlob() {
    return keyPrefix + "*";
  }

  record ParsedKey(KeyKind kind, int vehicleIndex, long writeIndex) {}

  /** The inverse of {@link #getKey}. Returns null for a key of another worker of this run. */
  @Nullable ParsedKey parseKey(byte[] key) {
    String text = new String(key, US_ASCII);
    int tagEnd = text.indexOf('}');
    int index =
        Arrays.binarySearch(vehicleIds, Integer.parseInt(text, keyPrefix.length(), tagEnd, 10));
    if (index < 0) {
      return null;
    }
    String suffix = text.substring(tagEnd + 2);
    return switch (suffix) {
      case "latest" -> new ParsedKey(KeyKind.LATEST, index, 0);
      case "shared" -> new ParsedKey(KeyKind.SHARED, index, 0);
      default -> new ParsedKey(KeyKind.HISTORY, index, Long.parseLong(suffix));
    };
  }

  /** A fixed width makes byte order the write order, as a range read needs. */
  private static String formatIndex(long writeIndex) {
    String digits = Long.toString(writeIndex);
    return "0".repeat(Math.max(0, INDEX_DIGIT_COUNT - digits.length())) + digits;
  }

  public String getWriter(int vehicleIndex) {
    return "v" + vehicleIds[vehicleIndex];
  }

  public byte[] createValue(int vehicleIndex, byte[] key, long writeIndex) {
    return payload.createValue(vehicleIds[vehicleIndex], hashKey(key), writeIndex);
  }

  /** Returns the write index in {@code value}, or -1 if it is not an intact value of this key. */
  long decodeWriteIndex(int vehicleIndex, byte[] key, byte[] value) {
    long sequence = payload.parseWriteIndex(hashKey(key), value);
    return sequence >= 0 && Arrays.equals(value, createValue(vehicleIndex, key, sequence))
        ? sequence + (endsWith(key, LATEST_SUFFIX) ? getIndexOffset(KeyKind.LATEST) : 0)
        : -1;
  }

  /** Returns by how much the index of a write exceeds its sequence. */
  int getIndexOffset(KeyKind kind) {
    return usesLatestOption && kind == KeyKind.LATEST ? 1 : 0;
  }

  /** Both keys of a put with {@code LATEST} have one value, so they have the hash of their tag. */
  private long hashKey(byte[] key) {
    int length =
        usesLatestOption && !endsWith(key, SHARED_SUFFIX) ? Slots.findTagEnd(key) : key.length;
    return Hashing.komihash5_0().hashBytesToLong(key, 0, length);
  }

  private static boolean endsWith(byte[] key, byte[] suffix) {
    return Arrays.equals(
        key, Math.max(0, key.length - suffix.length), key.length, suffix, 0, suffix.length);
  }
}
