package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One live version of a key. Equality compares the contents of the arrays.
 *
 * @param value the stored bytes. After {@link ScanQuery#fields} it is a JSON object, or empty if
 *     the stored bytes are not JSON.
 * @param writer the writer id, or null if the write had none
 * @param sequence the writer's sequence, or {@link #NO_SEQUENCE}
 * @param timestampMs the coordinator's wall clock at the write, in milliseconds since the epoch
 * @param expiresAtMs the wall time at which the value expires, or {@link #NO_EXPIRY_TIME}. Only the
 *     change feed and {@link ScanQuery#withExpiry} report it, so equality ignores it.
 */
public record Sibling(
    byte[] value, byte @Nullable [] writer, long sequence, long timestampMs, long expiresAtMs) {
  public static final long NO_SEQUENCE = -1;
  public static final long NO_EXPIRY_TIME = Long.MAX_VALUE;

  /** A sibling without an expiry time. */
  public Sibling(byte[] value, byte @Nullable [] writer, long sequence, long timestampMs) {
    this(value, writer, sequence, timestampMs, NO_EXPIRY_TIME);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sibling sibling
        && sequence == sibling.sequence
        && timestampMs == sibling.timestampMs
        && Arrays.equals(writer, sibling.writer)
        && Arrays.equals(value, sibling.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(value), Arrays.hashCode(writer), sequence, timestampMs);
  }

  @Override
  public String toString() {
    return "Sibling[valueBytes=%d, writer=%s, sequence=%d, timestampMs=%d]"
        .formatted(
            value.length, writer == null ? null : new String(writer, UTF_8), sequence, timestampMs);
  }
}
