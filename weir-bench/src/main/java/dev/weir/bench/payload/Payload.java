package dev.weir.bench.payload;

/**
 * The format of the values. A value is a pure function of its write and contains the write's index,
 * so a reader verifies every byte without storing any. Implementations are immutable.
 */
public interface Payload {
  /** The size of a value in bytes, or an approximate one if sizes vary. */
  int getNominalSize();

  /** Values differ for each pair of {@code keyHash} and {@code writeIndex}. */
  byte[] createValue(int vehicleId, long keyHash, long writeIndex);

  /**
   * Returns the write index that {@code value} states, or a negative number if it states none. The
   * other bytes are not verified.
   */
  long parseWriteIndex(long keyHash, byte[] value);
}
