package dev.weir.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.direct.CompressedValue;
import dev.weir.protocol.direct.ValueCompressor;
import dev.weir.protocol.direct.ValueDictionary;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Builds client writes whose values follow from their dots, so that any copy can be verified. */
public final class Writes {
  public static final long START_MS = 1_800_000_000_000L;

  /** Exceeds the grace period with its rounding, for a TTL of up to 10 minutes. */
  static final long RETENTION_MS = 12 * 60_000;

  /** The values of writers with this prefix are compressible. */
  public static final String VEHICLE_PREFIX = "vehicle/";

  private static final ValueCompressor COMPRESSOR =
      ValueCompressor.trainCompressor(
              IntStream.range(0, 40)
                  .mapToObj(index -> createValue(createDot(VEHICLE_PREFIX, -index), 500))
                  .toList())
          .orElseThrow();

  static final ValueDictionary DICTIONARY = new ValueDictionary(COMPRESSOR.getDictionary());

  private Writes() {}

  /**
   * Returns {@code version} as a client would send it, which is compressed if that is worthwhile.
   */
  static synchronized Version compressValue(Version version) {
    byte[] bytes =
        version.valueLength() > ValueCompressor.MAX_VALUE_BYTES
            ? null
            : COMPRESSOR.compressValue(version.value());
    return bytes == null
        ? version
        : version.withCompressedValue(
            new CompressedValue(DICTIONARY, bytes, version.valueLength()));
  }

  public static Dot createDot(String writer, long sequence) {
    return new Dot(
        new Actor(true, writer.getBytes(UTF_8)), sequence, sequence * 31 + writer.hashCode());
  }

  public static byte[] createValue(Dot dot, int length) {
    byte[] value = new byte[length];
    new SplittableRandom(dot.digest()).nextBytes(value);
    if (new String(dot.actor().id(), UTF_8).startsWith(VEHICLE_PREFIX)) {
      Arrays.fill(value, length / 4, length, (byte) ' ');
    }
    return value;
  }

  public static KeyState createPut(Dot dot, long timestampMs, long expiresAtMs, int valueLength) {
    return KeyState.ofWrite(
        compressValue(
            Version.ofValue(dot, timestampMs, expiresAtMs, createValue(dot, valueLength))),
        VersionVector.EMPTY);
  }

  /** Returns a 1,000-byte write without expiry, stamped {@code sequence} ms after the start. */
  public static KeyState createPut(String writer, long sequence) {
    return createPut(createDot(writer, sequence), START_MS + sequence, Version.NEVER_EXPIRES, 1000);
  }

  public static KeyState createDelete(Dot dot, long timestampMs, VersionVector context) {
    return KeyState.ofWrite(Version.ofTombstone(dot, timestampMs), context);
  }
}
