package dev.weir.bench.payload;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Incompressible values: 8 bytes of masked write index, then a pseudo-random stream. */
public final class RandomPayload implements Payload {
  public static final int MIN_VALUE_SIZE = 16;

  private final int valueSize;

  public RandomPayload(int valueSize) {
    this.valueSize = valueSize;
  }

  @Override
  public int getNominalSize() {
    return valueSize;
  }

  @Override
  public byte[] createValue(int vehicleId, long keyHash, long writeIndex) {
    ByteBuffer value = ByteBuffer.allocate(valueSize).putLong(writeIndex ^ keyHash);
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3(keyHash + writeIndex));
    // SplittableRandom.nextBytes stores one byte at a time.
    while (value.remaining() >= Long.BYTES) {
      value.putLong(random.nextLong());
    }
    while (value.hasRemaining()) {
      value.put((byte) random.nextInt());
    }
    return value.array();
  }

  @Override
  public long parseWriteIndex(long keyHash, byte[] value) {
    return value.length == valueSize ? ByteBuffer.wrap(value).getLong() ^ keyHash : -1;
  }
}
