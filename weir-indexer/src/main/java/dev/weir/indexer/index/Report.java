package dev.weir.indexer.index;

import org.jspecify.annotations.Nullable;

/**
 * What the index keeps of one sibling.
 *
 * @param longitude NaN if the value has no valid position
 * @param fields as {@link FieldValues} encodes them
 * @param writerHash 0 for a write without a writer
 * @param successor the newest older sibling that expires later, which replaces this one then
 */
public record Report(
    double longitude,
    double latitude,
    byte[] fields,
    long timestampMs,
    long writerHash,
    long sequence,
    long expiresAtMs,
    @Nullable Report successor) {
  /** Stands for a value that cannot be read. */
  public static final Report INVALID =
      new Report(Double.NaN, Double.NaN, new byte[0], Long.MAX_VALUE, 0, 0, Long.MAX_VALUE, null);

  public boolean hasPosition() {
    return !Double.isNaN(longitude);
  }
}
